//! Child processes, and their resource use.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use pelagic_client::Endpoint;
pub use pelagic_devnet::process::ChildProcess;
use pelagic_test_support::{TestCertificate, connect_tls, create_client_config};
use rustls::ClientConfig;
use rustls::crypto::aws_lc_rs::ALL_CIPHER_SUITES;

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
    address: SocketAddr,
    tls_config: Option<Arc<ClientConfig>>,
}

impl RelayProcess {
    /// Runs `command`, which ends with `pelagic relay` and any options, on a loopback `port`.
    pub fn start(
        command: Command,
        anchor_path: &Path,
        data_directory: &Path,
        port: u16,
        upstream_urls: &[String],
    ) -> Result<Self> {
        Self::start_with_tls(command, anchor_path, data_directory, port, upstream_urls, None)
    }

    /// Like [`Self::start`], with TLS if there is a `certificate`.
    pub fn start_with_tls(
        mut command: Command,
        anchor_path: &Path,
        data_directory: &Path,
        port: u16,
        upstream_urls: &[String],
        certificate: Option<&TestCertificate>,
    ) -> Result<Self> {
        let address = SocketAddr::from(([127, 0, 0, 1], port));
        command.arg("--anchor").arg(anchor_path).arg("--data-directory").arg(data_directory);
        command.args(["--listen", &address.to_string()]);
        command.args(upstream_urls.iter().flat_map(|url| ["--upstream", url]));
        let tls_config = certificate.map(|TestCertificate { certificate_path, key_path, .. }| {
            command.arg("--tls-certificate").arg(certificate_path).arg("--tls-key").arg(key_path);
            create_client_config(certificate_path, ALL_CIPHER_SUITES)
        });
        let url = format!("{}://{address}", if tls_config.is_some() { "https" } else { "http" });
        let log_path = data_directory.with_extension("log");
        let (process, _) = start_server(&mut command, &log_path, || TcpStream::connect(address).ok())?;
        let relay = Self { process, url, address, tls_config };
        relay.wait_for_path("/v1/info").map(|()| relay)
    }

    pub fn fetch_metric(&self, name: &str) -> Result<f64> {
        let text = self.fetch_text("/metrics")?;
        let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        Ok(value.with_context(|| format!("metric {name} is absent"))?.parse()?)
    }

    /// Returns the head and body of a successful response.
    fn fetch_text(&self, path: &str) -> Result<String> {
        fn exchange_request(mut stream: impl Read + Write, path: &str) -> std::io::Result<String> {
            stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
            std::io::read_to_string(stream)
        }
        let response = match &self.tls_config {
            Some(config) => exchange_request(connect_tls(self.address, config), path),
            None => exchange_request(TcpStream::connect(self.address)?, path),
        }?;
        anyhow::ensure!(response.get(9..12) == Some("200"), "{}{path} answered {response}", self.url);
        Ok(response)
    }

    /// Waits until the relay has caught up, which takes a new one at least 10 s.
    pub fn wait_until_ready(&self) -> Result<()> {
        self.wait_for_path("/v1/certificates/latest")
    }

    pub fn wait_for_path(&self, path: &str) -> Result<()> {
        let start = Instant::now();
        loop {
            match self.fetch_text(path) {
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
