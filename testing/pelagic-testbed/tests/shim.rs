//! The `LD_PRELOAD` library and the power loss emulation, tested with `dd` and `date`.

use std::{
    fs,
    os::unix::process::ExitStatusExt,
    path::PathBuf,
    process::{Command, Output},
};

use pelagic_testbed::preload::build_command_prefix;
use pelagic_testbed::{
    disk::shim::{Shim, ShimFaults},
    record::get_time_ms,
};
use tempfile::TempDir;

struct Fixture {
    shim: Shim,
    data_directory: PathBuf,
    _directory: TempDir,
}

impl Fixture {
    fn new(faults: ShimFaults) -> Self {
        let directory = TempDir::new().unwrap();
        let root = directory.path().canonicalize().unwrap();
        let data_directory = root.join("data");
        fs::create_dir(&data_directory).unwrap();
        let shim = Shim::install(&root.join("shim"), &data_directory).unwrap();
        shim.set_faults(faults).unwrap();
        Self { shim, data_directory, _directory: directory }
    }

    fn run_script(&self, script: &str) -> Output {
        let prefix = build_command_prefix(&[self.shim.build_preload("/journal")]);
        let mut command = Command::new(&prefix[0]);
        command
            .args(&prefix[1..])
            .args(["LC_ALL=C", "sh", "-c", script])
            .current_dir(&self.data_directory)
            .output()
            .unwrap()
    }

    fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.data_directory.join(name)).unwrap()
    }
}

#[test]
fn power_loss_reverts_overwrites_appends_and_truncations_since_the_last_sync() {
    let fixture = Fixture::new(ShimFaults::default());
    let output = fixture.run_script(
        "for name in a b c; do printf durable | dd of=$name conv=fsync; done
         printf XY | dd of=a bs=1 seek=6 conv=notrunc
         printf more | dd of=b oflag=append conv=notrunc
         printf Z | dd of=c bs=1 seek=2
         printf new | dd of=d",
    );
    assert!(output.status.success(), "{output:?}");
    assert_eq!(
        ["a", "b", "c", "d"].map(|name| fixture.read_file(name)),
        ["durablXY", "durablemore", "duZ", "new"]
    );
    fixture.shim.drop_unsynced_writes().unwrap();
    assert_eq!(
        ["a", "b", "c", "d"].map(|name| fixture.read_file(name)),
        ["durable", "durable", "durable", ""]
    );
}

#[test]
fn ignored_syncs_make_nothing_durable() {
    let fixture = Fixture::new(ShimFaults { ignore_syncs: true, ..ShimFaults::default() });
    assert!(fixture.run_script("printf lost | dd of=a conv=fsync").status.success());
    assert_eq!(fixture.shim.drop_unsynced_writes().unwrap(), 1);
    assert_eq!(fixture.read_file("a"), "");
}

#[test]
fn errors_apply_only_inside_the_data_directory() {
    for (faults, expected) in [
        (ShimFaults { fail_writes: true, ..ShimFaults::default() }, "No space left on device"),
        (ShimFaults { fail_syncs: true, ..ShimFaults::default() }, "Input/output error"),
    ] {
        let fixture = Fixture::new(faults);
        let stderr = String::from_utf8(fixture.run_script("printf x | dd of=a conv=fsync").stderr).unwrap();
        assert!(stderr.contains(expected), "{stderr}");
        assert!(fixture.run_script("printf x | dd of=../outside conv=fsync").status.success());
    }
}

#[test]
fn crash_points_fall_before_and_after_a_sync() {
    for (crash_point, expected) in [(1, ""), (2, "x")] {
        let fixture = Fixture::new(ShimFaults { crash_point, ..ShimFaults::default() });
        fs::write(fixture.data_directory.join("source"), "x").unwrap();
        assert!(fixture.run_script("exec dd if=source of=journal conv=fsync").status.success());
        assert_eq!(fixture.run_script("exec dd if=source of=a conv=fsync").status.signal(), Some(9));
        fixture.shim.drop_unsynced_writes().unwrap();
        assert_eq!(fixture.read_file("a"), expected);
    }
}

#[test]
fn clock_step_shifts_the_wall_clock() {
    let fixture = Fixture::new(ShimFaults { clock_offset_seconds: -86_400, ..ShimFaults::default() });
    let earliest = get_time_ms() / 1000;
    let seconds: u64 =
        String::from_utf8(fixture.run_script("date +%s").stdout).unwrap().trim().parse().unwrap();
    assert!((earliest..=get_time_ms() / 1000).contains(&(seconds + 86_400)));
}
