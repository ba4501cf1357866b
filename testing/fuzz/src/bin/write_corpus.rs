//! Writes the seeds of each target to `fuzz/corpus/TARGET`.

use std::path::Path;
use std::{fs, io};

fn main() -> io::Result<()> {
    for (index, (target, input)) in pelagic_fuzz::generate_seeds().into_iter().enumerate() {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
        fs::create_dir_all(&directory)?;
        fs::write(directory.join(format!("seed-{index}")), input)?;
    }
    Ok(())
}
