//! Child processes, and their resource use.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use pelagic_client::Endpoint;
pub use pelagic_devnet::process::ChildProcess;

const START_TIMEOUT: Duration = Duration::from_secs(180);

/// Starts `command` with its output in `log_path`, and polls `check` until it returns a value.
pub fn start_server<T>(
    command: &mut Command,
    log_path: &Path,
    mut check: impl FnMut() -> Option<T>,
) -> Result<(ChildProcess, T)> {
    let (mut process, start) = (ChildProcess::spawn(command, log_path)?, Instant::now());
    loop {
        if let Some(value) = check() {
            return Ok((process, value));
        }
        if process.poll_exit().is_some() || start.elapsed() > START_TIMEOUT {
            bail!("a child process did not become ready:\n{}", std::fs::read_to_string(log_path)?);
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// A `pelagic relay` process.
pub struct RelayProcess {
    pub process: ChildProcess,
    pub url: String,
}

impl RelayProcess {
    /// Runs `command`, which ends with `pelagic relay` and any options, on a loopback `port`.
    pub fn start(
        mut command: Command,
        anchor_path: &Path,
        data_directory: &Path,
        port: u16,
        upstream_urls: &[String],
    ) -> Result<Self> {
        command.arg("--anchor").arg(anchor_path).arg("--data-directory").arg(data_directory);
        command.args(["--listen", &format!("127.0.0.1:{port}")]);
        command.args(upstream_urls.iter().flat_map(|url| ["--upstream", url]));
        let (log_path, url) = (data_directory.with_extension("log"), format!("http://127.0.0.1:{port}"));
        let (process, _) = start_server(&mut command, &log_path, || fetch_json(&url, "/v1/info").ok())?;
        Ok(Self { process, url })
    }

    /// Waits until the relay has caught up, which takes a new one at least 10 s.
    pub fn wait_until_ready(&self) -> Result<()> {
        self.wait_for_path("/v1/certificates/latest")
    }

    pub fn wait_for_path(&self, path: &str) -> Result<()> {
        let start = Instant::now();
        loop {
            match fetch_json(&self.url, path) {
                Err(_) if start.elapsed() < START_TIMEOUT => std::thread::sleep(Duration::from_millis(50)),
                result => return result.map(drop),
            }
        }
    }
}

/// Returns the path of the `pelagic` binary that was built with this one.
pub fn find_pelagic_binary() -> Result<PathBuf> {
    let path = std::env::current_exe()?.with_file_name("pelagic");
    anyhow::ensure!(path.exists(), "{} is missing; build it with `cargo build --release`", path.display());
    Ok(path)
}

pub fn create_runtime() -> Result<tokio::runtime::Runtime> {
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?)
}

pub fn fetch_json(url: &str, path: &str) -> Result<serde_json::Value> {
    let endpoint: Endpoint = url.parse()?;
    let document = create_runtime()?.block_on(endpoint.fetch_json(path, Duration::from_secs(10)));
    document.with_context(|| format!("cannot fetch {endpoint}{path}"))
}

/// A process's total CPU time and current resident memory.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub cpu_seconds: f64,
    pub resident_bytes: f64,
}

/// Returns the summed usage of the processes `ids`.
pub fn measure_usage(ids: impl IntoIterator<Item = u32>) -> Result<Usage> {
    let mut usage = Usage::default();
    for id in ids {
        let stat = procfs::process::Process::new(id as i32)?.stat()?;
        usage.cpu_seconds += (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
        usage.resident_bytes += (stat.rss * procfs::page_size()) as f64;
    }
    Ok(usage)
}
