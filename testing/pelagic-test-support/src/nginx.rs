//! Real nginx with `deploy/nginx/pelagic.conf`. It needs `nginx` and `openssl` on `PATH`.

use std::fs;
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::ops::Range;
use std::path::PathBuf;
use std::process::{Child, Command};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::wait_until;

const SHIPPED_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/nginx");
const SERVER_LINE: &str = "server 127.0.0.1:8080 max_fails=0;";
/// The kernel assigns none of these to another socket before nginx has bound it.
const PORTS: Range<u16> = 2000..3000;

/// A child process that is killed when dropped.
pub struct ChildGuard(pub Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A TLS proxy on a free loopback port.
pub struct Nginx {
    /// Its base URL.
    pub url: String,
    /// Its self-signed certificate, for `127.0.0.1`.
    pub certificate_path: PathBuf,
    process: ChildGuard,
    _directory: TempDir,
    _reservation: UdpSocket,
}

impl Nginx {
    /// Starts a proxy for the servers at `upstream_urls`.
    pub fn start(upstream_urls: &[&str]) -> Self {
        let directory = TempDir::new().unwrap();
        let path = directory.path().to_str().unwrap();
        let openssl_arguments = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test-relay \
                                 -addext basicConstraints=CA:FALSE \
                                 -addext subjectAltName=IP:127.0.0.1 -keyout key.pem -out certificate.pem";
        let output =
            Command::new("openssl").args(openssl_arguments.split_whitespace()).current_dir(path).output();
        assert!(output.expect("openssl is installed").status.success());
        let (port, reservation) = PORTS.into_iter().find_map(reserve_port).expect("a port is free");
        let format_server =
            |url: &&str| SERVER_LINE.replace("127.0.0.1:8080", url.trim_start_matches("http://"));
        let site = fs::read_to_string(format!("{SHIPPED_DIRECTORY}/pelagic.conf"))
            .unwrap()
            .replace(SERVER_LINE, &upstream_urls.iter().map(format_server).collect::<String>())
            // The test machine may have no IPv6 address.
            .replace("listen [::]:443", &format!("listen unix:{path}/socket"))
            .replace("listen 443", &format!("listen 127.0.0.1:{port}"))
            .replace("/var/lib/nginx", path)
            .replace("/etc/ssl/pelagic", path);
        let temporary_paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
            .map(|name| format!("{name}_temp_path {name};"));
        // A master process that runs as root would give its worker a user that cannot write `directory`.
        let user = if rustix::process::geteuid().is_root() { "root" } else { "nobody" };
        let config = format!(
            "daemon off; user {user}; pid nginx.pid; include {SHIPPED_DIRECTORY}/pelagic-main.conf; events {{}} \
             http {{ access_log off; {} {site} }}",
            temporary_paths.concat()
        );
        fs::write(directory.path().join("nginx.conf"), config).unwrap();
        let process = Command::new("nginx").args(["-p", path, "-c", "nginx.conf", "-e", "stderr"]).spawn();
        let process = ChildGuard(process.expect("nginx is installed"));
        wait_until(|| TcpStream::connect(("127.0.0.1", port)).is_ok());
        let certificate_path = directory.path().join("certificate.pem");
        Self {
            url: format!("https://127.0.0.1:{port}"),
            certificate_path,
            process,
            _directory: directory,
            _reservation: reservation,
        }
    }

    /// Replaces the worker process, as `nginx -s reload` does.
    pub fn reload_config(&self) {
        kill_process(Pid::from_child(&self.process.0), Signal::HUP).unwrap();
    }

    /// Returns the process ids of the workers.
    pub fn list_workers(&self) -> Vec<String> {
        let output = Command::new("ps")
            .args(["-o", "pid=,args=", "--ppid", &self.process.0.id().to_string()])
            .output();
        let listing = String::from_utf8(output.expect("ps is installed").stdout).unwrap();
        let workers = listing.lines().filter(|line| line.contains("worker process"));
        workers.filter_map(|line| Some(line.split_whitespace().next()?.to_owned())).collect()
    }
}

/// Returns the TCP `port`, if it is free, with a UDP socket that keeps other tests from choosing it.
fn reserve_port(port: u16) -> Option<(u16, UdpSocket)> {
    let reservation = UdpSocket::bind(("127.0.0.1", port)).ok()?;
    TcpListener::bind(("127.0.0.1", port)).ok().map(|_| (port, reservation))
}

impl Drop for Nginx {
    fn drop(&mut self) {
        // Unlike SIGKILL, this ends the workers too.
        let _ = kill_process(Pid::from_child(&self.process.0), Signal::TERM);
        let _ = self.process.0.wait();
    }
}
