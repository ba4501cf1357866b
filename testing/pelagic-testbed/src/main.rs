//! The command line of the testbed.

use std::{
    fs,
    num::NonZeroU64,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser};
use pelagic_node::files::read_text_file;
use pelagic_testbed::{
    checker::{
        breakdown::Breakdown, check_history, count_durable_copies, history::History, latency::Outage,
        phases::Phases, plot::plot_latency,
    },
    disk::damage::remove_directory,
    episodes::expand_episodes,
    faulty_node::run_faulty_node,
    network::enter_namespace,
    record::{Event, read_records},
    runner::{
        PartOptions,
        layout::Layout,
        provision::{provision_with_program, renew_joiners},
        record_census, run_part,
    },
    scenario::Scenario,
    trace::activity,
};

/// The allocator of `pelagic`, since validators with injected faults run in this program.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Runs fault scenarios with real processes and checks the promises P1 to P8.
///
/// Exits 0 if every verdict passes, 1 if one fails, and 2 on any other error.
#[derive(Parser)]
enum Command {
    /// Runs scenarios on this machine, one after the other, and checks each.
    Run {
        /// Scenario files.
        #[arg(required = true)]
        scenarios: Vec<PathBuf>,
        /// Gets one subdirectory per scenario, with its record, report and plot. The validators' files
        /// stay there only after a failure.
        #[arg(long, default_value = "target/testbed")]
        directory: PathBuf,
        /// Reports latency without failing on it, for a machine that is shared or too small.
        #[arg(long)]
        ignore_latency: bool,
        /// Listens on 127.0.0.N, so that runs with different values of N can share the ports.
        #[arg(long, value_name = "N", default_value_t = 1)]
        loopback: u8,
        #[command(flatten)]
        options: RunOptions,
    },
    /// Has the pelagic binary write each host's directory for `part`, with keys in that release's formats.
    Provision {
        /// The scenario file.
        scenario: PathBuf,
        /// The hosts file.
        #[arg(long)]
        hosts: PathBuf,
        /// Gets one subdirectory per host, named by its address.
        #[arg(long)]
        output_directory: PathBuf,
        /// Gives the joiners identities of this release, for a network that is upgraded before they join.
        #[arg(long)]
        sign_joiners: bool,
        #[command(flatten)]
        options: RunOptions,
    },
    /// Runs one host's part of a scenario. After a crash, run the same command again.
    Part {
        /// The scenario file.
        scenario: PathBuf,
        /// The hosts file, identical on every host.
        #[arg(long)]
        hosts: PathBuf,
        /// This host's address in the hosts file.
        #[arg(long)]
        host: String,
        /// When round 0 is due, in Unix seconds. By default, the first host starts the chain when the genesis
        /// ceremony has ended.
        #[arg(long)]
        start_time: Option<u64>,
        #[command(flatten)]
        directories: PartDirectories,
        #[command(flatten)]
        options: RunOptions,
    },
    /// Records which certificates the disks of this host's stopped part hold.
    Census {
        /// Names the census; use the same label on every host.
        #[arg(long)]
        label: String,
        #[command(flatten)]
        directories: PartDirectories,
        #[command(flatten)]
        program: Program,
    },
    /// Checks the records of a run, and writes report.txt and latency.svg beside them.
    Check {
        /// A directory with the record files of all parts, at any depth, optionally compressed with gzip.
        records: PathBuf,
        /// A loss of the quorum that was caused from outside, as START..END in Unix seconds. With @HOST, a
        /// host's number in the report, it applies to that host's clients only. Repeatable.
        #[arg(long)]
        outage: Vec<Outage>,
        /// Reports latency without failing on it.
        #[arg(long)]
        ignore_latency: bool,
        /// Only counts the copies of each final height in this census. The run need not have finished.
        #[arg(long, value_name = "LABEL")]
        census: Option<String>,
    },
    /// Runs a validator with link faults, a dishonest behavior or a trace.
    #[command(hide = true)]
    Node {
        #[arg(long)]
        config: PathBuf,
        #[arg(long)]
        behavior: Option<String>,
        #[arg(long)]
        trace: Option<u64>,
        #[arg(long)]
        handoff_lead: Option<u64>,
    },
}

#[derive(Args)]
struct PartDirectories {
    /// The directory for this host's keys, logs and data directories.
    #[arg(long)]
    directory: PathBuf,
    /// The directory for this host's record files.
    #[arg(long)]
    output_directory: PathBuf,
}

#[derive(Args)]
struct Program {
    /// The pelagic binary [default: the one beside this program].
    #[arg(long)]
    pelagic: Option<PathBuf>,
}

#[derive(Args)]
struct RunOptions {
    /// Overrides committee.validators, unless the scenario has committee.sizes.
    #[arg(long)]
    validators: Option<usize>,
    /// Overrides feed.round_interval_ms, which scales every time in the scenario.
    #[arg(long)]
    round_interval_ms: Option<u64>,
    /// Overrides the scenario's seed.
    #[arg(long)]
    seed: Option<u64>,
    /// Finds the critical path of every Nth height. The validators then run this program's protocol code.
    #[arg(long, value_name = "N", conflicts_with = "pelagic")]
    trace: Option<NonZeroU64>,
    /// The lowest port. A host uses 9 ports, and 6 more for each member index that it runs.
    #[arg(long, default_value_t = 10_000)]
    base_port: u16,
    #[command(flatten)]
    program: Program,
}

impl Program {
    fn resolve_path(&self) -> Result<PathBuf> {
        let path = self.pelagic.clone().unwrap_or(std::env::current_exe()?.with_file_name("pelagic"));
        path.canonicalize()
            .with_context(|| format!("cannot find {}: build the pelagic package", path.display()))
    }
}

impl RunOptions {
    fn load_scenario(&self, path: &Path) -> Result<Scenario> {
        let mut scenario = Scenario::load(path)?;
        let validators = self.validators.filter(|_| scenario.committee.sizes.is_empty());
        scenario.committee.validators = validators.unwrap_or(scenario.committee.validators);
        scenario.feed.round_interval_ms = self.round_interval_ms.unwrap_or(scenario.feed.round_interval_ms);
        scenario.trace_every_heights = self.trace.or(scenario.trace_every_heights);
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        (scenario
            .validate()
            .and_then(|()| expand_episodes(&mut scenario))
            .and_then(|()| scenario.validate()))
        .with_context(|| format!("invalid scenario {}", path.display()))?;
        Ok(scenario)
    }
}

fn main() -> ExitCode {
    match run_command(Command::parse()) {
        Ok(passed) => ExitCode::from(u8::from(!passed)),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

/// Returns whether every verdict passed.
fn run_command(command: Command) -> Result<bool> {
    match command {
        Command::Run { scenarios, directory, ignore_latency, loopback, options } => {
            run_scenarios(&scenarios, &directory, ignore_latency, &format!("127.0.0.{loopback}"), &options)
        }
        Command::Provision { scenario, hosts, output_directory, sign_joiners, options } => {
            let layout = Layout::parse(
                &read_text_file(&hosts)?,
                &options.load_scenario(&scenario)?,
                options.base_port,
            )
            .context("invalid hosts file")?;
            provision_with_program(&layout, &options.program.resolve_path()?, &output_directory)?;
            if sign_joiners {
                renew_joiners(&layout, &output_directory)?;
            }
            Ok(true)
        }
        Command::Part { scenario, hosts, host, start_time, directories, options } => {
            execute_part(PartOptions {
                scenario: options.load_scenario(&scenario)?,
                hosts: read_text_file(&hosts)?.to_string(),
                base_port: options.base_port,
                address: host.to_lowercase(),
                is_distributed: true,
                chain_start_ms: start_time.map(|seconds| seconds * 1000),
                directory: directories.directory,
                output_directory: directories.output_directory,
                program: options.program.resolve_path()?,
            })?;
            Ok(true)
        }
        Command::Census { label, directories, program } => {
            let census = record_census(
                &directories.directory,
                &directories.output_directory,
                &label,
                &program.resolve_path()?,
            )?;
            let highest = census.certificates.last().map_or(0, |certificate| certificate.height);
            println!("{} disks, highest height {highest}, errors {:?}", census.disks.len(), census.errors);
            Ok(census.errors.is_empty())
        }
        Command::Check { records, census: Some(label), .. } => {
            let verdict = count_durable_copies(&History::merge(read_records(&records)?)?, &label);
            print!("{verdict}");
            Ok(verdict.violations.is_empty())
        }
        Command::Check { records, outage, ignore_latency, census: None } => {
            Ok(check_records(&records, &outage, ignore_latency)?.is_empty())
        }
        Command::Node { config, behavior, trace, handoff_lead } => {
            run_faulty_node(&config, behavior.as_deref(), trace, handoff_lead).map(|()| true)
        }
    }
}

fn run_scenarios(
    paths: &[PathBuf],
    directory: &Path,
    ignore_latency: bool,
    address: &str,
    options: &RunOptions,
) -> Result<bool> {
    let program = options.program.resolve_path()?;
    let scenarios: Vec<Scenario> =
        paths.iter().map(|path| options.load_scenario(path)).collect::<Result<_>>()?;
    if scenarios.iter().any(|scenario| scenario.has_packet_faults() || scenario.network.is_some()) {
        enter_namespace()?;
    }
    let mut failures = Vec::new();
    for (path, scenario) in paths.iter().zip(scenarios) {
        let name = path.file_stem().unwrap_or_default().to_string_lossy();
        println!("== {name}, {} validators: {}", scenario.committee.validators, scenario.description);
        let output_directory = directory.join(&*name);
        ensure!(
            !output_directory.exists(),
            "{} exists: remove it or pass another --directory",
            output_directory.display()
        );
        let host_directory = output_directory.join("host");
        let hosts = Layout::format_local_hosts(&scenario, address);
        if options.program.pelagic.is_some() {
            provision_with_program(
                &Layout::parse(&hosts, &scenario, options.base_port)?,
                &program,
                &output_directory,
            )?;
            fs::rename(output_directory.join(address), &host_directory)?;
        }
        let result = execute_part(PartOptions {
            hosts,
            base_port: options.base_port,
            scenario,
            address: address.to_owned(),
            is_distributed: false,
            chain_start_ms: None,
            directory: host_directory.clone(),
            output_directory: output_directory.clone(),
            program: program.clone(),
        });
        match result.and_then(|()| check_records(&output_directory, &[], ignore_latency)) {
            Ok(verdicts) if verdicts.is_empty() => {
                remove_directory(&host_directory)?;
            }
            Ok(verdicts) => failures.push(format!("{name}: {}", verdicts.join(", "))),
            Err(error) => failures.push(format!("{name}: {error:#}")),
        }
    }
    failures.iter().for_each(|failure| println!("FAILED {failure}"));
    println!("scenarios: {} passed, {} failed", paths.len() - failures.len(), failures.len());
    Ok(failures.is_empty())
}

fn execute_part(options: PartOptions) -> Result<()> {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(4)
        .enable_all()
        .build()?
        .block_on(run_part(options))
}

/// Prints and saves the report, and returns the names of the failed verdicts.
fn check_records(directory: &Path, outages: &[Outage], ignore_latency: bool) -> Result<Vec<&'static str>> {
    let history = History::merge(read_records(directory)?)?;
    let report = check_history(&history, outages, ignore_latency);
    let breakdown = Breakdown::measure(&history, &report.latency);
    let phases = Phases::measure(&history);
    let text = format!("{report}{breakdown}{phases}");
    print!("{text}");
    fs::write(directory.join("report.txt"), text)?;
    if history.scenario.trace_every_heights.is_some() {
        fs::write(directory.join("breakdown.csv"), breakdown.format_csv())?;
        fs::write(directory.join("phases.csv"), phases.format_csv())?;
        let activities = history.other_events.iter().flat_map(|event| match event {
            Event::Activity(activities) => activities.as_slice(),
            _ => &[],
        });
        let table = activity::format_csv(activities.cloned(), history.chain_start_ms);
        fs::write(directory.join("activity.csv"), table)?;
    }
    plot_latency(&history, &report.latency, &directory.join("latency.svg"))?;
    Ok(report.list_failures().into_iter().filter(|name| !(ignore_latency && *name == "latency")).collect())
}
