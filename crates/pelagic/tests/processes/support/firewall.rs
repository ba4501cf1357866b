//! Proxies between all members, which drop stream data and datagrams by one rule.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::sync::{Arc, RwLock};
use std::thread;

use super::network::Network;

/// A datagram, or the data of one read from a stream.
#[derive(Clone, Copy)]
pub struct Packet {
    pub sender: usize,
    pub recipient: usize,
    pub is_datagram: bool,
    pub size: usize,
}

/// Returns whether to drop a packet.
type Rule = fn(Packet) -> bool;

#[derive(Clone)]
pub struct Firewall(Arc<RwLock<Rule>>);

impl Firewall {
    /// Routes the traffic between the genesis members of the stopped `network` through proxies.
    pub fn install(network: &Network, rule: Rule) -> Self {
        let (firewall, members) = (Self(Arc::new(rule.into())), &network.nodes[..network.nodes.len() - 1]);
        for (sender, node) in members.iter().enumerate() {
            node.edit_config(|config| {
                for (recipient, target) in members.iter().enumerate() {
                    let proxy = firewall.start_proxy(sender, recipient, target.load_config().peer_listen);
                    config.peer_addresses.insert(network.read_transport_key(recipient), proxy.to_string());
                }
            });
        }
        firewall
    }

    pub fn set_rule(&self, rule: Rule) {
        *self.0.write().unwrap() = rule;
    }

    fn is_dropped(&self, packet: Packet) -> bool {
        self.0.read().unwrap()(packet)
    }

    /// Returns the address at which `sender` reaches `recipient`, which listens on `target`.
    fn start_proxy(&self, sender: usize, recipient: usize, target: SocketAddr) -> SocketAddr {
        let (listener, socket) = loop {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            if let Ok(socket) = UdpSocket::bind(listener.local_addr().unwrap()) {
                break (listener, socket);
            }
        };
        let (address, firewall) = (listener.local_addr().unwrap(), self.clone());
        thread::spawn(move || {
            for dialer in listener.incoming().flatten() {
                if let Ok(target) = TcpStream::connect(target) {
                    firewall.spawn_copy(sender, recipient, [&dialer, &target]);
                    firewall.spawn_copy(recipient, sender, [&target, &dialer]);
                }
            }
        });
        let firewall = self.clone();
        thread::spawn(move || {
            let mut buffer = [0; 4096];
            while let Ok(size) = socket.recv(&mut buffer) {
                if !firewall.is_dropped(Packet { sender, recipient, is_datagram: true, size }) {
                    socket.send_to(&buffer[..size], target).unwrap();
                }
            }
        });
        address
    }

    fn spawn_copy(&self, sender: usize, recipient: usize, streams: [&TcpStream; 2]) {
        let ([mut source, mut target], firewall) =
            (streams.map(|stream| stream.try_clone().unwrap()), self.clone());
        thread::spawn(move || {
            let mut buffer = [0; 4096];
            while let Ok(size @ 1..) = source.read(&mut buffer)
                && (firewall.is_dropped(Packet { sender, recipient, is_datagram: false, size })
                    || target.write_all(&buffer[..size]).is_ok())
            {}
            let _ = target.shutdown(Shutdown::Write);
        });
    }
}
