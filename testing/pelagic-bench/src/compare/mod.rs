//! Interleaved comparison with peer libraries.
//!
//! Every contender starts from encoded bytes, runs on one thread, and asserts its result inside the timed code.

mod commonware_reshare;
mod reshare;
mod runner;
mod signatures;
mod symmetric;

use std::process::ExitCode;

use clap::ValueEnum;
use pelagic_crypto::cpu::{InstructionSet, get_instruction_set, limit_instruction_set};

use self::runner::Runner;

const MEMBER_COUNT: u16 = 400;
const QUORUM: usize = 267;

#[derive(clap::Args)]
pub struct Options {
    /// The groups of operations to run.
    #[arg(value_enum, default_values_t = [Group::Signatures, Group::Reshare, Group::Symmetric])]
    groups: Vec<Group>,
    /// Interleaved rounds per operation. The reshare and encryption groups run half as many, at least 3.
    #[arg(long, default_value_t = 9, value_parser = clap::value_parser!(u32).range(3..))]
    rounds: u32,
    /// The committee size of `ceremony-steps`.
    #[arg(long, default_value_t = MEMBER_COUNT, value_parser = clap::value_parser!(u16).range(400..=1000))]
    members: u16,
    /// Runs all of Pelagic's rows as on a processor without IFMA.
    #[arg(long)]
    without_ifma: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Group {
    /// Signing, verification, combination and batch checks.
    Signatures,
    /// One validator's whole reshare, against commonware.
    Reshare,
    /// The steps of Pelagic's reshare and genesis, without a peer.
    CeremonySteps,
    /// Pelagic's reshare with receivers that never acknowledge, without a peer.
    Encryption,
    /// SHA-256, ChaCha20-Poly1305 and X25519.
    Symmetric,
}

pub fn run_comparison(options: &Options) -> ExitCode {
    if options.without_ifma {
        limit_instruction_set(InstructionSet::Avx2);
    }
    println!(
        "Instruction set: {:?}. n = {MEMBER_COUNT}, q = {QUORUM}, CPU time on one thread.",
        get_instruction_set()
    );
    println!("The ratio is a contender's median over the first contender's: above 1, Pelagic is faster.");
    let runner = Runner { round_count: options.rounds };
    let slow_runner = Runner { round_count: (options.rounds / 2).max(3) };
    for group in &options.groups {
        match group {
            Group::Signatures => signatures::compare_signatures(&runner),
            Group::Reshare => reshare::compare_reshare(&slow_runner),
            Group::CeremonySteps => reshare::measure_ceremony_steps(&runner, options.members),
            Group::Encryption => reshare::measure_encryption(&slow_runner),
            Group::Symmetric => symmetric::compare_symmetric(&runner),
        }
    }
    ExitCode::SUCCESS
}
