//! Compares journal designs: 400 writers each make a 300-byte record durable at the same moment.
//!
//! `cargo run --release -p pelagic-node --example journal_designs -- DIRECTORY`

use std::fs::{File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::fs::OFlags;
use rustix::time::{ClockId, clock_gettime};

const WRITER_COUNT: usize = 400;
const QUORUM: usize = 267;
const ROUND_COUNT: u32 = 20;
const ROUND_INTERVAL: Duration = Duration::from_millis(120);
const RECORD: [u8; 300] = [7; 300];
const TABLE: redb::TableDefinition<u64, &[u8]> = redb::TableDefinition::new("journal");

#[derive(Clone, Copy, Debug)]
enum Design {
    Redb,
    Append,
    Overwrite,
    DirectOverwrite,
    DirectDsync,
}

#[repr(align(4096))]
struct AlignedBlock([u8; 4096]);

fn create_writer(design: Design, path: &Path) -> Box<dyn FnMut(u64) + Send> {
    let open_prewritten = |flags: OFlags| {
        let mut file = File::create(path).unwrap();
        file.write_all(&[0; 128 << 10]).and_then(|()| file.sync_all()).unwrap();
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        OpenOptions::new().write(true).custom_flags(flags.bits() as i32).open(path).unwrap()
    };
    let block = Box::new(AlignedBlock([7; 4096]));
    match design {
        Design::Redb => {
            let database = redb::Database::create(path).unwrap();
            Box::new(move |round| {
                let transaction = database.begin_write().unwrap();
                transaction.open_table(TABLE).unwrap().insert(round, &RECORD[..]).unwrap();
                transaction.commit().unwrap();
            })
        }
        Design::Append => {
            let mut file = File::create(path).unwrap();
            Box::new(move |_| file.write_all(&RECORD).and_then(|()| file.sync_data()).unwrap())
        }
        Design::Overwrite => {
            let file = open_prewritten(OFlags::empty());
            Box::new(move |round| {
                file.write_all_at(&RECORD, round * 300).and_then(|()| file.sync_data()).unwrap()
            })
        }
        Design::DirectOverwrite => {
            let file = open_prewritten(OFlags::DIRECT);
            Box::new(move |round| {
                file.write_all_at(&block.0[..512], round * 512).and_then(|()| file.sync_data()).unwrap()
            })
        }
        Design::DirectDsync => {
            let file = open_prewritten(OFlags::DIRECT | OFlags::DSYNC);
            Box::new(move |round| file.write_all_at(&block.0[..512], round * 512).unwrap())
        }
    }
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

fn measure_design(design: Design, parent_directory: &Path) {
    let directory = tempfile::tempdir_in(parent_directory).unwrap();
    let mut writers: Vec<_> = (0..WRITER_COUNT)
        .map(|index| create_writer(design, &directory.path().join(index.to_string())))
        .collect();
    let (start, start_cpu_time) = (Instant::now() + Duration::from_millis(200), read_cpu_time());
    let latencies: Vec<Vec<Duration>> = std::thread::scope(|scope| {
        let threads: Vec<_> = (writers.iter_mut())
            .map(|commit_record| {
                scope.spawn(move || {
                    let run_round = |round| {
                        let due_time = start + ROUND_INTERVAL * round;
                        std::thread::sleep(due_time.saturating_duration_since(Instant::now()));
                        commit_record(round.into());
                        due_time.elapsed()
                    };
                    (0..ROUND_COUNT).map(run_round).collect()
                })
            })
            .collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    let cpu_per_commit = (read_cpu_time() - start_cpu_time) / (ROUND_COUNT * WRITER_COUNT as u32);
    let select_rank = |mut values: Vec<Duration>, rank: usize| *values.select_nth_unstable(rank).1;
    let summarize_rank = |rank| {
        let rounds =
            (0..ROUND_COUNT as usize).map(|round| latencies.iter().map(|writer| writer[round]).collect());
        let values: Vec<_> = rounds.map(|round| select_rank(round, rank)).collect();
        (select_rank(values.clone(), values.len() / 2), values.into_iter().max().unwrap())
    };
    let (quorum, all) = (summarize_rank(QUORUM - 1), summarize_rank(WRITER_COUNT - 1));
    println!(
        "{design:?}: (median, maximum) quorum {quorum:.1?}, all {all:.1?}; CPU per commit {cpu_per_commit:.0?}"
    );
}

fn main() {
    let directory =
        std::env::args().nth(1).expect("the first argument is a directory on the disk to measure");
    for _ in 0..3 {
        for design in
            [Design::Redb, Design::Append, Design::Overwrite, Design::DirectOverwrite, Design::DirectDsync]
        {
            measure_design(design, directory.as_ref());
        }
    }
}
