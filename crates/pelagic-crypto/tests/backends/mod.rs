//! Runs a test under every instruction set that the processor supports.

use std::sync::{Mutex, PoisonError};

use pelagic_crypto::cpu::{InstructionSet, detect_instruction_set, limit_instruction_set};

/// The limit is global, so tests that set it take turns.
static LIMIT_LOCK: Mutex<()> = Mutex::new(());

pub fn run_with_each_backend(test: impl Fn()) {
    let _guard = LIMIT_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
    for level in InstructionSet::ALL.into_iter().filter(|&level| level <= detect_instruction_set()) {
        println!("instruction set {level:?}");
        limit_instruction_set(level);
        test();
    }
}
