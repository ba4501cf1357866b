//! Measures the emulator's own error from outside, with datagrams from the first region to the last.
//!
//! The error includes the wake-up of the probe's thread, as it does for any recipient.

use std::{
    net::UdpSocket,
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;

use super::Source;
use crate::topology::Topology;

const SEND_INTERVAL: Duration = Duration::from_millis(7);
/// The number of flows, which the kernel spreads over the emulator's threads.
const FLOW_COUNT: usize = 32;

/// Its threads end when it is dropped.
pub(super) struct Probe {
    errors_us: Arc<Mutex<Vec<u64>>>,
}

impl Probe {
    pub(super) fn start(topology: &Topology) -> Result<Self> {
        let last_region = topology.count_regions() - 1;
        let bind_socket = |region| UdpSocket::bind((Source::Region(region).get_address(), 0));
        let senders = (0..FLOW_COUNT).map(|_| bind_socket(0)).collect::<Result<Vec<_>, _>>()?;
        let receiver = bind_socket(last_region)?;
        receiver.set_read_timeout(Some(Duration::from_secs(1)))?;
        let (address, delay) = (receiver.local_addr()?, topology.get_delay(0, last_region));
        let (start, errors_us) = (Instant::now(), Arc::<Mutex<Vec<u64>>>::default());

        let owner = Arc::downgrade(&errors_us);
        thread::Builder::new().name("probe".to_owned()).spawn(move || {
            for sender in senders.iter().cycle().take_while(|_| owner.strong_count() > 0) {
                let due_us = (start.elapsed() + delay).as_micros() as u64;
                // A datagram that is not sent is a lost sample.
                drop(sender.send_to(&due_us.to_ne_bytes(), address));
                thread::sleep(SEND_INTERVAL);
            }
        })?;
        let owner = Arc::downgrade(&errors_us);
        thread::Builder::new().name("probe".to_owned()).spawn(move || {
            let mut due_us = [0; 8];
            while owner.strong_count() > 0 {
                if let (Ok(_), Some(errors_us)) = (receiver.recv(&mut due_us), owner.upgrade()) {
                    let error_us = (start.elapsed().as_micros() as u64).abs_diff(u64::from_ne_bytes(due_us));
                    errors_us.lock().expect("no holder panics").push(error_us);
                }
            }
        })?;
        Ok(Self { errors_us })
    }

    /// Returns the microseconds between each datagram's arrival and its due time, since the last call.
    pub(super) fn take_errors_us(&self) -> Vec<u64> {
        std::mem::take(&mut self.errors_us.lock().expect("no holder panics"))
    }
}
