//! Exit codes do not depend on the standard error.

use std::fs::File;

use crate::support::process::Workspace;

#[test]
fn unwritable_standard_error_keeps_the_exit_code() {
    let full_device = File::options().write(true).open("/dev/full").unwrap();
    let workspace = Workspace::new();
    let status = workspace.build_command("verify --anchor absent.json 00").stderr(full_device).status();
    assert_eq!(status.unwrap().code(), Some(2));
}
