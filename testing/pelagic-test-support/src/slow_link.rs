//! Loopback TCP proxies whose responses share one rate limit, like the downlink of their client.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

const SEGMENT_SIZE: usize = 1460;

/// A link that gives each busy connection an equal rate. Its proxies run until the process exits.
pub struct SlowLink {
    bits_per_second: u32,
    /// When the last queued segment has been transmitted.
    idle_time: Mutex<Instant>,
    byte_count: AtomicUsize,
}

impl SlowLink {
    /// Creates a link without proxies.
    pub fn new(bits_per_second: u32) -> Arc<Self> {
        Arc::new(Self { bits_per_second, idle_time: Instant::now().into(), byte_count: 0.into() })
    }

    /// Returns the base URL of a new proxy for the server at `url`.
    pub fn start_proxy(self: &Arc<Self>, url: &str) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let proxy_url = format!("http://{}", listener.local_addr().unwrap());
        let (link, address) = (Arc::clone(self), url.trim_start_matches("http://").to_owned());
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let (link, Ok(server)) = (Arc::clone(&link), TcpStream::connect(&address)) else { continue };
                thread::spawn(move || link.forward_connection(&client, &server));
            }
        });
        proxy_url
    }

    /// Returns the number of response bytes that the link has carried.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count.load(Ordering::Relaxed)
    }

    fn forward_connection(&self, client: &TcpStream, server: &TcpStream) {
        thread::scope(|scope| {
            scope.spawn(|| {
                let _ = io::copy(&mut &*client, &mut &*server);
                server.shutdown(Shutdown::Both)
            });
            let _ = self.forward_responses(server, client);
            let _ = client.shutdown(Shutdown::Both);
        });
    }

    fn forward_responses(&self, mut server: &TcpStream, mut client: &TcpStream) -> io::Result<()> {
        client.set_nodelay(true)?;
        let mut segment = [0; SEGMENT_SIZE];
        while let size @ 1.. = server.read(&mut segment)? {
            thread::sleep(self.queue_segment(size).saturating_duration_since(Instant::now()));
            client.write_all(&segment[..size])?;
        }
        Ok(())
    }

    /// Returns when a segment of `size` bytes has been transmitted.
    fn queue_segment(&self, size: usize) -> Instant {
        self.byte_count.fetch_add(size, Ordering::Relaxed);
        let mut idle_time = self.idle_time.lock().unwrap();
        *idle_time =
            Instant::now().max(*idle_time) + Duration::from_secs(8 * size as u64) / self.bits_per_second;
        *idle_time
    }
}
