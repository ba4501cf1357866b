//! Runs a range of seeds, traces one, explores the agreement rules, or measures latency or overload.

use std::cell::Cell;
use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{panic, thread};

use clap::{Args, Parser, Subcommand, ValueEnum};
use pelagic_simulator::busy_handoff::BusyHandoff;
use pelagic_simulator::explorer::{CONFIGURATIONS, explore_states};
use pelagic_simulator::overload::Overload;
use pelagic_simulator::short_rounds::Condition;
use pelagic_simulator::{
    Attack, Geography, Hardware, Link, Outcome, Parameters, Scenario, Statistics, Steal, run_seed,
};

/// Runs seeded simulations of the Pelagic protocol, and prints each failing seed with its cause.
///
/// Build with `--profile simulation`: in the release profile, the first failing seed aborts the process.
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// The end of the seed range, exclusive.
    #[arg(long, default_value_t = 100)]
    to: u64,
    /// The number of threads [default: one per core].
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Runs only this seed, and prints every event.
    #[arg(long, value_name = "SEED", conflicts_with_all = ["from", "to"])]
    trace: Option<u64>,
    /// The attack of every seed [default: each in turn].
    #[arg(long)]
    attack: Option<Attack>,
    /// Corrupts no public file, of a node or of its shadow.
    #[arg(long)]
    no_corruption: bool,
    /// Lets the rosters change the committee size, in every attack but `overload` and `full-overload`.
    #[arg(long)]
    resize: bool,
    /// Starts no further seed after a failure.
    #[arg(long)]
    fail_fast: bool,
    /// Fails a seed that has not ended after this long, in real time, and continues with the next.
    #[arg(long, value_name = "SECONDS", default_value_t = 3600)]
    timeout: u64,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(Subcommand)]
enum Command {
    /// Searches every state of the agreement rules for two conflicting certificates.
    Explore,
    /// Prints the course of a handoff with a third paused, on hosts that drop packets, in virtual time.
    Handoff(BusyHandoff),
    /// Prints the latency and the cost of a height under each kind of fault, in virtual time.
    Latency(LatencyArguments),
    /// Prints what happens when links or processors are overloaded, in virtual time.
    Overload(OverloadArguments),
    /// Prints the latency and throughput at a round interval in three regions, in virtual time, with the hardware's costs.
    Throughput(ThroughputArguments),
}

/// Changes to a command's own hardware.
#[derive(Args)]
struct HostArguments {
    /// The number of hosts, whose members share its link and cores. With three regions, use a multiple of 3.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1000))]
    hosts: Option<u16>,
    /// The cores of each host.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1000))]
    cores: Option<u16>,
    /// Limits the packets of each host, in each direction, as a tunnel does.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    packets_per_second: Option<u32>,
    /// How long a packet can wait for that limit, besides a stall, before it is dropped.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..=60_000))]
    queue_ms: u64,
    /// The percentage of its time that the slowest host loses to other guests. The median host loses a quarter of that.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(0..=90))]
    steal_percent: u8,
    /// The longest time for which a host stalls.
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u64).range(1..=60_000))]
    max_stall_ms: u64,
}

impl HostArguments {
    fn configure_hardware(&self, hardware: &mut Hardware) {
        hardware.host_count = self.hosts.map_or(hardware.host_count, usize::from);
        hardware.core_count = self.cores.map_or(hardware.core_count, f64::from);
        if let Some(packets_per_second) = self.packets_per_second {
            hardware.link =
                hardware.link.limit_packets(packets_per_second, Duration::from_millis(self.queue_ms));
        }
        let max_portion = f64::from(self.steal_percent) / 100.0;
        hardware.steal = Steal { max_portion, max_stall: Duration::from_millis(self.max_stall_ms) };
    }
}

#[derive(Args)]
struct ThroughputArguments {
    /// The conditions, which run one after another.
    #[arg(required = true)]
    conditions: Vec<Condition>,
    /// The committee size.
    #[arg(long, default_value_t = 49, value_parser = clap::value_parser!(u16).range(4..=1000))]
    validators: u16,
    /// The chain's slot duration.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..=60_000))]
    round_interval_ms: u64,
    /// For how long each condition lasts.
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,
    /// Limits each host's link.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=100_000_000))]
    link_kbit_s: Option<u64>,
    #[command(flatten)]
    host: HostArguments,
    /// Prints every event.
    #[arg(long)]
    trace: bool,
    /// Determines every random choice.
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

#[derive(Args)]
struct OverloadArguments {
    /// The inputs, which run one after another.
    #[arg(required = true)]
    inputs: Vec<Overload>,
    /// The committee size [default: the input's].
    #[arg(long, value_parser = clap::value_parser!(u16).range(4..=1000))]
    validators: Option<u16>,
    /// Sends every message on a stream, as behind a firewall that drops UDP.
    #[arg(long)]
    no_datagrams: bool,
    #[command(flatten)]
    host: HostArguments,
    /// Prints every event.
    #[arg(long)]
    trace: bool,
    /// Determines every random choice.
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

#[derive(Args)]
struct LatencyArguments {
    /// The scenarios, which run in parallel [default: all].
    scenarios: Vec<Scenario>,
    /// The committee size.
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u16).range(4..=1000))]
    validators: u16,
    /// Where the members are.
    #[arg(long, default_value = "three-regions")]
    geography: Geography,
    /// The round interval.
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u64).range(1..=60_000))]
    round_interval_ms: u64,
    /// The percentage of the packets that is lost on every path.
    #[arg(long, default_value_t = 0.2)]
    loss_percent: f64,
    /// The rate of each host's link.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    link_mbit_s: u64,
    #[command(flatten)]
    host: HostArguments,
    /// Prints every event.
    #[arg(long)]
    trace: bool,
    /// The number of measured heights.
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u64).range(1..=100_000))]
    heights: u64,
    /// The maximum delay from a block's production to its submission.
    #[arg(long, default_value_t = 0)]
    block_jitter_ms: u16,
    /// Determines every random choice.
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

fn print_latencies(arguments: &LatencyArguments) {
    let mut hardware = Hardware {
        core_count: 2.0,
        loss_probability: arguments.loss_percent / 100.0,
        ..Hardware::new(Link::new(arguments.link_mbit_s * 1_000_000))
    };
    arguments.host.configure_hardware(&mut hardware);
    let parameters = Parameters {
        committee_size: arguments.validators.into(),
        round_interval_ms: arguments.round_interval_ms,
        geography: arguments.geography,
        hardware: Some(hardware),
        max_block_jitter: Duration::from_millis(arguments.block_jitter_ms.into()),
        corrupts_shadows: false,
        is_tracing: arguments.trace,
        ..Parameters::new_fault_free(arguments.seed)
    };
    let scenarios =
        if arguments.scenarios.is_empty() { Scenario::value_variants() } else { &arguments.scenarios };
    println!(
        "| scenario | floor | maximum in the first 5 s | then p50 / p99 / maximum, ms | KiB sent | packets | busiest core-ms | variants |"
    );
    println!("| --- | --- | --- | --- | --- | --- | --- | --- |");
    thread::scope(|scope| {
        let threads: Vec<_> = scenarios
            .iter()
            .map(|scenario| scope.spawn(|| scenario.measure_latency(parameters.clone(), arguments.heights)))
            .collect();
        for (value, thread) in scenarios.iter().filter_map(Scenario::to_possible_value).zip(threads) {
            println!(
                "| `{}` | {} |",
                value.get_name(),
                thread.join().expect("the scenario violates no invariant")
            );
        }
    });
}

fn print_overloads(arguments: &OverloadArguments) {
    println!("| input | duration | p50 / p99 / maximum, ms | sent | dropped packets |");
    println!("| --- | --- | --- | --- | --- |");
    for (input, value) in
        arguments.inputs.iter().zip(arguments.inputs.iter().filter_map(Overload::to_possible_value))
    {
        let mut parameters =
            Parameters { is_tracing: arguments.trace, ..input.build_parameters(arguments.seed) };
        parameters.committee_size = arguments.validators.map_or(parameters.committee_size, usize::from);
        parameters.get_hardware().has_datagrams = !arguments.no_datagrams;
        arguments.host.configure_hardware(parameters.get_hardware());
        let report = input.measure_overload(parameters);
        println!("| `{}` | {report} |", value.get_name());
    }
}

fn print_throughputs(arguments: &ThroughputArguments) {
    let &ThroughputArguments { validators, round_interval_ms, seed, .. } = arguments;
    let mut parameters = Parameters::new_with_round_interval(seed, validators.into(), round_interval_ms);
    parameters.is_tracing = arguments.trace;
    if let Some(rate) = arguments.link_kbit_s {
        parameters.get_hardware().link = Link::new(rate * 1000);
    }
    arguments.host.configure_hardware(parameters.get_hardware());
    println!(
        "| condition | p50 / p99 / maximum, ms | heights/s | the backlog is final after | packets per height | in the backlog |"
    );
    println!("| --- | --- | --- | --- | --- | --- |");
    for (condition, value) in
        arguments.conditions.iter().zip(arguments.conditions.iter().filter_map(Condition::to_possible_value))
    {
        let report = condition.measure_throughput(parameters.clone(), Duration::from_secs(arguments.seconds));
        println!("| `{}` | {report} |", value.get_name());
    }
}

thread_local! {
    static CURRENT_SEED: Cell<u64> = const { Cell::new(0) };
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    match &arguments.command {
        None => return search_seeds(&arguments),
        Some(Command::Handoff(handoff)) => println!("{}", handoff.measure_handoff()),
        Some(Command::Latency(arguments)) => print_latencies(arguments),
        Some(Command::Overload(arguments)) => print_overloads(arguments),
        Some(Command::Throughput(arguments)) => print_throughputs(arguments),
        Some(Command::Explore) => {
            match CONFIGURATIONS.into_iter().map(explore_states).sum::<Result<usize, _>>() {
                Ok(state_count) => println!("{state_count} states passed"),
                Err(violation) => {
                    println!("a state failed: {violation}");
                    return ExitCode::FAILURE;
                }
            }
        }
    }
    ExitCode::SUCCESS
}

/// Returns `None`, after printing the cause, if the seed fails. After `timeout`, its thread is left running.
fn run_with_timeout(parameters: Parameters, timeout: Duration) -> Option<Outcome> {
    let (seed, (sender, receiver)) = (parameters.seed, mpsc::channel());
    thread::spawn(move || {
        CURRENT_SEED.set(seed);
        sender.send(run_seed(parameters))
    });
    let result = receiver.recv_timeout(timeout);
    if result == Err(RecvTimeoutError::Timeout) {
        println!("seed {seed} failed: timeout: it has not ended after {timeout:?}");
    }
    result.ok()
}

fn search_seeds(arguments: &Arguments) -> ExitCode {
    let seeds = arguments.trace.map_or(arguments.from..arguments.to, |seed| seed..seed.saturating_add(1));
    if seeds.is_empty() {
        eprintln!("error: --to {} must exceed --from {}", seeds.end, seeds.start);
        return ExitCode::from(2);
    }
    panic::set_hook(Box::new(|panic| {
        let cause = panic.payload_as_str().unwrap_or_default().replace('\n', " ");
        let location = panic.location().map(ToString::to_string).unwrap_or_default();
        println!("seed {} failed: {cause} ({location})", CURRENT_SEED.get());
    }));
    let (next_seed, failure_count) = (AtomicU64::new(seeds.start), AtomicU64::new(0));
    let (totals, started_at) = (Mutex::new(Statistics::new()), Instant::now());
    let effect_hash = AtomicU64::new(0);
    let run_seeds = || {
        while !(arguments.fail_fast && failure_count.load(Ordering::Relaxed) > 0)
            && let Some(seed) =
                Some(next_seed.fetch_add(1, Ordering::Relaxed)).filter(|seed| seeds.contains(seed))
        {
            let attack = arguments.attack.unwrap_or(Attack::from_seed(seed));
            let mut parameters =
                Parameters { is_tracing: arguments.trace.is_some(), ..attack.draw_parameters(seed) };
            if arguments.resize && !matches!(attack, Attack::Overload | Attack::FullOverload) {
                parameters.enable_resizing();
            }
            if arguments.no_corruption {
                (parameters.corruption_probability, parameters.corrupts_shadows) = (0.0, false);
                parameters.damage_probability = 0.0;
            }
            let Some(outcome) = run_with_timeout(parameters, Duration::from_secs(arguments.timeout)) else {
                failure_count.fetch_add(1, Ordering::Relaxed);
                continue;
            };
            effect_hash.fetch_xor(outcome.effect_hash, Ordering::Relaxed);
            let mut totals = totals.lock().expect("no thread panics while it holds `totals`");
            outcome
                .statistics
                .into_iter()
                .for_each(|(name, count)| *totals.entry(name).or_default() += count);
        }
    };
    let thread_count =
        arguments.threads.or(thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_seeds))));
    let seeds = seeds.start..seeds.end.min(next_seed.into_inner());
    let (seed_count, failure_count) = (seeds.end - seeds.start, failure_count.into_inner());
    println!("totals of the passing seeds: {:?}", totals.into_inner().expect("every thread has ended"));
    println!("effect hash of the passing seeds: {:016x}", effect_hash.into_inner());
    println!(
        "seeds {seeds:?}: {} passed, {failure_count} failed in {:.1} s",
        seed_count - failure_count,
        started_at.elapsed().as_secs_f64()
    );
    ExitCode::from(u8::from(failure_count > 0))
}
