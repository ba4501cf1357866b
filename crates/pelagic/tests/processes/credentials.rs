//! The shell commands that move secrets into the Debian package's encrypted credentials.

use std::fs;
use std::process::Command;

use crate::support::process::Workspace;

/// These replace the commands that need root or systemd. `unsynced` lists the paths that a power loss could revert, and
/// `shred` fails while it has any. `FAULT` runs before each command of the validator's user. As in
/// reality, `runuser` does not keep SIGTERM ignored.
const STUBS: &str = r#"
    touch unsynced
    setpriv() { eval "${FAULT:-}"; "${@:4}"; }
    runuser() (trap - TERM && setpriv "$@")
    install() { :; }
    pelagic() { "$PELAGIC_BINARY" "$@"; }
    systemd-creds() {
        if [[ $1 == encrypt ]]; then cat "$2" >"$3" && printf '%s\n' "$3" "${3%/*}" >>unsynced; else cat "$2"; fi
    }
    sync() { local path; for path in "${@:-.*}"; do sed -i "\|^$path$|d" unsynced; done; }
    mv() { command mv "$@" && sed -i "s|^$1$|$2|" unsynced && echo "${2%/*}" >>unsynced; }
    shred() { if grep -H . unsynced >&2; then exit 1; fi; command shred "$@"; }
"#;

fn create_workspace() -> Workspace {
    let workspace = Workspace::new();
    ["state", "credentials"].iter().for_each(|name| fs::create_dir(workspace.join(name)).unwrap());
    workspace
}

fn add_stubs(script: &str) -> String {
    let script = script
        .replace("/var/lib/pelagic", "state")
        .replace("/etc/pelagic/credentials", "credentials")
        .replace("EUID != 0", "0");
    format!("{STUBS}{script}")
}

fn run_script(workspace: &Workspace, script: &str) {
    let output = Command::new("bash")
        .args(["-ec", &add_stubs(script)])
        .env("PELAGIC_BINARY", env!("CARGO_BIN_EXE_pelagic"))
        .current_dir(workspace.join("."))
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
}

/// Runs `commands`, which can call `pelagic-keygen`, and asserts that both secrets are then only credentials.
fn run_packaged_keygen(commands: &str) {
    let (workspace, script) = (create_workspace(), include_str!("../../../../deploy/debian/pelagic-keygen"));
    workspace.write_file("pelagic-keygen", add_stubs(script));
    run_script(
        &workspace,
        &format!("pelagic-keygen() {{ bash pelagic-keygen --address a:1 \"$@\"; }}\n{commands}"),
    );
    for name in ["identity.json", "chain-token"] {
        assert!(!workspace.join("state").join(name).exists(), "{name} is unencrypted");
        assert_ne!(fs::read(workspace.join("credentials").join(name)).unwrap(), b"", "{name}");
    }
}

#[test]
fn packaged_keygen_syncs_each_credential_and_its_directory_before_it_shreds_the_original() {
    run_packaged_keygen("pelagic-keygen");
}

#[test]
fn packaged_keygen_creates_the_token_credential_despite_another_chain_token_file() {
    run_packaged_keygen(
        r#"echo 'chain_token_file = "other-token"' >state/node.toml
        pelagic-keygen
        test ! -e state/other-token"#,
    );
}

#[test]
fn packaged_keygen_stores_no_credential_of_an_unreadable_secret() {
    run_packaged_keygen(
        r#"FAULT='[[ $4 != cat ]] || return 1' pelagic-keygen 2>log && exit 1
        if grep "stored encrypted" log || ls credentials/*; then exit 1; fi
        rm unsynced
        pelagic-keygen --reuse-keys --config-only"#,
    );
}

#[test]
fn packaged_keygen_finishes_the_encryption_despite_a_signal() {
    for signal in ["HUP", "INT", "PIPE", "TERM"] {
        run_packaged_keygen(&format!("FAULT='kill -{signal} $$ $BASHPID' pelagic-keygen"));
    }
}

#[test]
fn packaged_keygen_succeeds_if_shred_is_terminated_after_the_erasure() {
    run_packaged_keygen(r#"FAULT='[[ $4 != shred ]] || { "${@:4}"; return 143; }' pelagic-keygen"#);
}

#[test]
fn packaged_keygen_erases_only_an_equal_copy_of_a_credential() {
    run_packaged_keygen(
        "pelagic-keygen
        echo other >state/chain-token
        pelagic-keygen --reuse-keys && exit 1
        grep other state/chain-token
        cp credentials/chain-token state
        pelagic-keygen --reuse-keys",
    );
}

#[test]
fn packaged_keygen_excludes_a_concurrent_run() {
    run_packaged_keygen("FAULT='! flock --nonblock credentials true || exit 1' pelagic-keygen");
}

#[test]
fn documented_command_syncs_the_relayer_key_before_it_shreds_the_original() {
    let workspace = create_workspace();
    workspace.write_file("relayer.key", "key");
    let mut lines = include_str!("../../../../docs/deployment.md").lines();
    run_script(&workspace, lines.find(|line| line.contains("encrypt relayer.key")).unwrap());
    assert_eq!(
        ["credentials/relayer-key", "relayer.key"].map(|path| workspace.join(path).exists()),
        [true, false]
    );
}

#[test]
fn documented_move_to_the_package_syncs_a_credential_before_it_shreds_the_original() {
    let workspace = create_workspace();
    workspace.write_file("state/NAME", "key");
    let mut spans = include_str!("../../../../CHANGELOG.md").split('`');
    run_script(&workspace, spans.find(|span| span.starts_with("systemd-creds encrypt ")).unwrap());
    assert_eq!(["credentials/NAME", "state/NAME"].map(|path| workspace.join(path).exists()), [true, false]);
}
