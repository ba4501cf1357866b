//! Malformed frames, floods and the memory that they cost.

use std::io::Write;
use std::net::{Shutdown, TcpStream};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use pelagic_crypto::random::RandomGenerator;
use pelagic_node::NodeConfig;
use pelagic_protocol::Lane::{Background, Certification};
use pelagic_protocol::{Effect, Input};
use pelagic_test_support::wait_until;
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, setrlimit};
use socket2::{SockFilter, SockRef};

use crate::support::{Network, RawPeer, Script, ScriptedNode, assert_closed, run_scripted_node};

#[test]
fn completes_the_handshake_of_a_peer_that_pauses_in_it() {
    let (network, mut peer) = (Network::create(), RawPeer::generate());
    let config = &network.members[0].config;
    let node = ScriptedNode::start_with_peers(config, vec![peer.create_entry(config.peer_listen)]);
    // Longer than the lane's timeouts for connecting, acknowledgements and lingering.
    peer.handshake_delay = std::time::Duration::from_secs(6);
    let mut connection = peer.connect(config.peer_listen, Certification, network.genesis_hash).unwrap();
    connection.send_message(b"vote").unwrap();
    assert_eq!(node.receive_message(peer.get_peer_id(), Certification), b"vote");
}

#[test]
fn closes_a_connection_with_a_malformed_frame() {
    let (network, peer) = (Network::create(), RawPeer::generate());
    let member = &network.members[0];
    let address = member.config.peer_listen;
    let node = ScriptedNode::start_with_peers(&member.config, vec![peer.create_entry(address)]);
    let announce_size = |size: u32, body: &[u8]| [&size.to_be_bytes(), body].concat();
    let plaintexts: [&[Vec<u8>]; 8] = [
        &[vec![]],
        &[vec![0; 3]],
        &[announce_size(0, b"")],
        &[announce_size(1, b"")],
        &[announce_size(1, b"ab")],
        &[announce_size(2, b"a"), b"bc".to_vec()],
        &[announce_size(Certification.get_message_limit() as u32 + 1, b"a")],
        &[announce_size(u32::MAX, b"a")],
    ];
    let connect_peer = || peer.connect(address, Certification, network.genesis_hash).unwrap();
    for records in plaintexts {
        let mut connection = connect_peer();
        let bytes: Vec<u8> = records.iter().flat_map(|record| connection.encode_record(record)).collect();
        connection.stream.write_all(&bytes).unwrap();
        assert_closed(&mut connection.stream);
    }
    let mut connection = connect_peer();
    connection.stream.write_all(&u16::MAX.to_be_bytes()).unwrap();
    assert_closed(&mut connection.stream);
    assert_eq!(node.count_messages(peer.get_peer_id()), 0);

    let mut connection = connect_peer();
    let record = connection.encode_message(b"vote");
    connection.stream.write_all(&record).unwrap();
    assert_eq!(node.receive_message(peer.get_peer_id(), Certification), b"vote");
    connection.stream.write_all(&record).unwrap();
    assert_closed(&mut connection.stream);
    assert_eq!(node.count_messages(peer.get_peer_id()), 0, "a replayed record was delivered");
    assert_eq!(member.fetch_lane_metric("peer_invalid_frames_total", "certification"), 10);
}

#[test]
fn delivers_only_unaltered_messages_from_fuzzed_streams() {
    let (network, peer) = (Network::create(), RawPeer::generate());
    let address = network.members[0].config.peer_listen;
    let node = ScriptedNode::start_with_peers(&network.members[0].config, vec![peer.create_entry(address)]);
    let mut rng = RandomGenerator::from_seed([1; 32]);
    let mut draw_below = |bound: usize| rng.generate_u64() as usize % bound;
    for iteration in 0..300 {
        let mut connection = peer.connect(address, Background, network.genesis_hash).unwrap();
        let payload = vec![iteration as u8; 1 + draw_below(40_000)];
        let mut bytes = connection.encode_message(&payload);
        let index = if iteration % 2 == 0 { draw_below(bytes.len()) } else { draw_below(8) };
        match iteration % 3 {
            0 => bytes[index] ^= 1 << draw_below(8),
            1 => bytes.truncate(index),
            _ => drop(bytes.remove(index)),
        }
        let _ = connection.stream.write_all(&bytes);
        let _ = connection.stream.shutdown(Shutdown::Write);
        assert_closed(&mut connection.stream);
    }
    // Authentic records with arbitrary sizes and headers: whatever is delivered has its announced size.
    for _ in 0..300 {
        let mut connection = peer.connect(address, Background, network.genesis_hash).unwrap();
        let (announced_size, first_size, second_size) = (draw_below(8), draw_below(6), 1 + draw_below(3));
        let first = connection
            .encode_record(&[&(announced_size as u32).to_be_bytes()[..], &vec![1; first_size]].concat());
        let is_complete = first_size > 0 && first_size == announced_size;
        let second = if is_complete { Vec::new() } else { connection.encode_record(&vec![1; second_size]) };
        let _ = connection.stream.write_all(&[first, second].concat());
        let _ = connection.stream.shutdown(Shutdown::Write);
        assert_closed(&mut connection.stream);
        if is_complete || (first_size > 0 && first_size + second_size == announced_size) {
            assert_eq!(node.receive_message(peer.get_peer_id(), Background), vec![1; announced_size]);
        }
    }
    let mut connection = peer.connect(address, Background, network.genesis_hash).unwrap();
    connection.send_message(b"last").unwrap();
    assert_eq!(node.receive_message(peer.get_peer_id(), Background), b"last");
}

#[test]
fn closes_a_connection_with_a_malformed_handshake() {
    let network = Network::create();
    let _node = ScriptedNode::start(&network.members[0].config);
    let small_order_key = [&b"PLGC\x03\x00\x00\x24"[..], &[0; 36]].concat();
    for bytes in [
        &b"PLGC\x02\x00"[..],
        b"PLGC\x03\x03",
        b"PLGC\x03\x00\xff\xff",
        b"POST /v1/blocks HTTP/1.1\r\n\r\n",
        &small_order_key,
    ] {
        let mut stream = TcpStream::connect(network.members[0].config.peer_listen).unwrap();
        stream.write_all(bytes).unwrap();
        assert_closed(&mut stream);
    }
}

#[test]
fn admits_a_peer_while_idle_connections_exceed_the_handshake_limit() {
    let (network, peer) = (Network::create(), RawPeer::generate());
    let member = &network.members[0];
    let address = member.config.peer_listen;
    let node = ScriptedNode::start_with_peers(&member.config, vec![peer.create_entry(address)]);
    let mut idle_streams: Vec<_> = (0..1100).map(|_| TcpStream::connect(address).unwrap()).collect();
    peer.connect(address, Certification, network.genesis_hash).unwrap().send_message(b"vote").unwrap();
    assert_eq!(node.receive_message(peer.get_peer_id(), Certification), b"vote");
    assert!(member.fetch_lane_metric("peer_refused_connections_total", "background") >= 1100 - 1024);
    assert_closed(&mut idle_streams[0]);
}

#[test]
fn evicts_the_idlest_non_member_past_the_non_member_limit() {
    let network = Network::create();
    let member = &network.members[0];
    let node = ScriptedNode::start(&member.config);
    let connect_non_member = || {
        let non_member = RawPeer::generate();
        let connection =
            non_member.connect(member.config.peer_listen, Background, network.genesis_hash).unwrap();
        node.wait_for_input(|input| matches!(input, Input::PeerConnected { .. }));
        (non_member, connection)
    };
    let mut non_members: Vec<_> = (0..128).map(|_| connect_non_member()).collect();
    non_members[0].1.send_message(b"request").unwrap();
    node.receive_message(non_members[0].0.get_peer_id(), Background);
    let (_, mut newest) = connect_non_member();
    assert_closed(&mut non_members[1].1.stream);
    assert_eq!(member.fetch_lane_metric("lane_connected_guests", "background"), 128);
    let _ = newest.send_message(&vec![0; Background.get_message_limit() + 1]);
    assert_closed(&mut newest.stream);
}

#[test]
fn limits_a_flooding_peer_and_serves_the_others() {
    let (network, flooder, voter) = (Network::create(), RawPeer::generate(), RawPeer::generate());
    let member = &network.members[0];
    let address = member.config.peer_listen;
    let node = ScriptedNode::start_with_peers(
        &member.config,
        vec![flooder.create_entry(address), voter.create_entry(address)],
    );
    let start = Instant::now();
    let mut flood = flooder.connect(address, Certification, network.genesis_hash).unwrap();
    let flood_stream = flood.stream.try_clone().unwrap();
    let flood_thread = std::thread::spawn(move || while flood.send_message(&[0; 100]).is_ok() {});
    wait_until(|| member.fetch_lane_metric("peer_throttled_reads_total", "certification") > 0);
    let mut connection = voter.connect(address, Certification, network.genesis_hash).unwrap();
    for number in 0..20 {
        connection.send_message(&[number]).unwrap();
        assert_eq!(node.receive_message(voter.get_peer_id(), Certification), [number]);
    }
    // 2 MiB/s at 1 KiB per record, with a burst of half a second and one read.
    let flood_count = node.count_messages(flooder.get_peer_id());
    assert!((flood_count as f64) < 2048.0 * (start.elapsed().as_secs_f64() + 0.6), "{flood_count}");
    flood_stream.shutdown(Shutdown::Both).unwrap();
    flood_thread.join().unwrap();
}

#[test]
fn drops_the_oldest_messages_for_a_peer_that_does_not_read() {
    let (network, peer) = (Network::create(), RawPeer::generate());
    let member = &network.members[0];
    let node =
        ScriptedNode::start_with_peers(&member.config, vec![peer.create_entry(member.config.peer_listen)]);
    let mut connection = peer.connect(member.config.peer_listen, Background, network.genesis_hash).unwrap();
    node.wait_for_input(|input| matches!(input, Input::PeerConnected { .. }));
    wait_until(|| {
        node.send_message(peer.get_peer_id(), Background, &vec![1; 1 << 20]);
        member.fetch_lane_metric("peer_dropped_messages_total", "background") > 0
    });
    node.send_message(peer.get_peer_id(), Background, b"newest");
    while let payload = connection.receive_message()
        && payload != b"newest"
    {
        assert!(payload == vec![1; 1 << 20]);
    }
}

#[test]
fn resets_a_stalled_transfer_and_waits_for_a_peer_that_does_not_read() {
    let (network, peers) = (Network::create(), [(); 2].map(|()| RawPeer::generate()));
    let (member, payload) = (&network.members[0], vec![1; 1 << 20]);
    let entries = peers.iter().map(|peer| peer.create_entry(member.config.peer_listen)).collect();
    let node = ScriptedNode::start_with_peers(&member.config, entries);
    let [mut slow, unreachable] = peers.each_ref().map(|peer| {
        let connection = peer.connect(member.config.peer_listen, Background, network.genesis_hash).unwrap();
        node.wait_for_input(|input| matches!(input, Input::PeerConnected { .. }));
        connection
    });
    let drop_packet = SockFilter::new(nix::libc::BPF_RET as u16, 0, 0, 0);
    SockRef::from(&unreachable.stream).attach_filter(&[drop_packet]).unwrap();
    peers.iter().for_each(|peer| node.send_message(peer.get_peer_id(), Background, &payload));

    wait_until(|| member.fetch_lane_metric("peer_stalled_connections_total", "background") > 0);
    assert!(slow.receive_message() == payload);
    wait_until(|| member.fetch_lane_metric("lane_connected_peers", "background") == 1);
}

/// Names the config file of the node that [`stays_under_a_memory_cap_during_floods`] runs in a child process.
const CHILD_CONFIG_VARIABLE: &str = "PELAGIC_TEST_CHILD_CONFIG";
const MEMORY_CAP: u64 = 96 << 20;

struct ChildGuard(Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Returns the resident bytes of the files that `process` maps. They are mostly code, whose size depends on the build profile.
fn read_mapped_size(process: &Child) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", process.id())).unwrap();
    let fields =
        status.lines().filter_map(|line| line.strip_prefix("RssFile:").or(line.strip_prefix("RssShmem:")));
    fields.map(|field| field.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10).sum()
}

#[test]
fn stays_under_a_memory_cap_during_floods() {
    if let Some(path) = std::env::var_os(CHILD_CONFIG_VARIABLE) {
        setrlimit(Resource::Data, Rlimit { current: Some(MEMORY_CAP), maximum: Some(MEMORY_CAP) }).unwrap();
        let peers = serde_json::from_reader(std::io::stdin()).unwrap();
        let mut script = Script::default();
        script.discards_messages = true;
        script.effects.push_back(Effect::SetPeers(peers));
        return run_scripted_node(
            NodeConfig::load(path.as_ref()).unwrap(),
            Arc::new(Mutex::new(script)),
            |_| Ok(()),
        )
        .unwrap();
    }
    let network = Network::create();
    let (member, dealers) = (&network.members[0], [(); 400].map(|()| RawPeer::generate()));
    let address = member.config.peer_listen;
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--exact", "transport_limits::stays_under_a_memory_cap_during_floods"]);
    command.env(CHILD_CONFIG_VARIABLE, &member.config_file).stdin(Stdio::piped()).stdout(Stdio::null());
    let mut child = ChildGuard(command.spawn().unwrap());
    let peers: Vec<_> = dealers.iter().map(|dealer| dealer.create_entry(address)).collect();
    serde_json::to_writer(child.0.stdin.take().unwrap(), &peers).unwrap();
    wait_until(|| TcpStream::connect(address).is_ok());

    // Every dealer and every non-member stops one byte short of its message, which maximizes reassembly memory.
    let non_members = [(); 128].map(|()| RawPeer::generate());
    let senders = dealers
        .iter()
        .map(|dealer| (dealer, 40 << 10))
        .chain(non_members.iter().map(|non_member| (non_member, 128 << 10)));
    let mut sent_size = 0;
    let mut connections: Vec<_> = senders
        .map(|(peer, size)| {
            let mut connection = peer.connect(address, Background, network.genesis_hash).unwrap();
            let mut bytes = connection.encode_message(&vec![1; size]);
            sent_size += bytes.len() as u64;
            let last_byte = bytes.pop().unwrap();
            connection.stream.write_all(&bytes).unwrap();
            (connection, last_byte)
        })
        .collect();
    let _idle_streams: Vec<_> = (0..1100).map(|_| TcpStream::connect(address).unwrap()).collect();
    let fetch_received_size = || member.fetch_lane_metric("peer_received_bytes_total", "background");
    wait_until(|| fetch_received_size() == sent_size - connections.len() as u64);
    for (connection, last_byte) in &mut connections {
        connection.stream.write_all(&[*last_byte]).unwrap();
    }
    wait_until(|| fetch_received_size() == sent_size);
    let peak_size = member.fetch_metric("pelagic_peak_resident_memory_bytes") - read_mapped_size(&child.0);
    assert!(peak_size < 50 << 20, "the peak without mapped files is {peak_size} bytes");

    kill_process(Pid::from_child(&child.0), Signal::TERM).unwrap();
    assert!(child.0.wait().unwrap().success(), "SIGTERM is a clean exit");
}

#[test]
fn stream_takes_a_copy_of_a_message_only_once_the_first_is_acknowledged() {
    let (network, peer) = (Network::create(), RawPeer::generate());
    let member = &network.members[0];
    let address = member.config.peer_listen;
    let node = ScriptedNode::start_with_peers(&member.config, vec![peer.create_entry(address)]);
    let mut connection = peer.connect(address, Certification, network.genesis_hash).unwrap();
    let send_message = |payload: &[u8]| node.send_message(peer.get_peer_id(), Certification, payload);
    let wait_for_sent_bytes =
        |size| wait_until(|| member.fetch_lane_metric("peer_sent_bytes_total", "certification") >= size);
    let (retry, other) = ([1; 1000], [2; 1000]);
    wait_until(|| member.fetch_metric("pelagic_connected_peers") == 1);

    // BPF_RET with the value 0 drops every packet.
    SockRef::from(&connection.stream).attach_filter(&[SockFilter::new(6, 0, 0, 0)]).unwrap();
    send_message(&retry);
    wait_for_sent_bytes(1000);
    [retry, other].iter().for_each(|payload| send_message(payload));
    wait_for_sent_bytes(2000);
    SockRef::from(&connection.stream).detach_filter().unwrap();
    assert_eq!([(); 2].map(|()| connection.receive_message()), [retry, other]);

    connection.send_message(b"acknowledgement").unwrap();
    node.receive_message(peer.get_peer_id(), Certification);
    send_message(&other);
    assert_eq!(connection.receive_message(), other);
}

/// An isolated member fetches the current committee from a non-member (B8), and a joiner the history (S12).
#[test]
fn non_member_delivers_a_committee_and_a_history_page() {
    let (network, non_member) = (Network::create(), RawPeer::generate());
    let member = &network.members[0];
    let node = ScriptedNode::start(&member.config);
    let compute_committee_size = |count| 4 + count * (228 + member.identity.address.len());
    let page_size = 512 * pelagic_certificate::compute_final_size(400);
    for size in [compute_committee_size(400), compute_committee_size(600), page_size] {
        let mut connection =
            non_member.connect(member.config.peer_listen, Background, network.genesis_hash).unwrap();
        let delivered_count = node.count_messages(non_member.get_peer_id());
        let _ = connection.send_message(&vec![1; size]);
        let _ = connection.stream.shutdown(Shutdown::Write);
        assert_closed(&mut connection.stream);
        let invalid_count = member.fetch_lane_metric("peer_invalid_frames_total", "background");
        assert_eq!(
            invalid_count, 0,
            "a response of {size} bytes closed the connection after {delivered_count} messages"
        );
        assert_eq!(node.receive_message(non_member.get_peer_id(), Background).len(), size);
    }
}

/// A leaver is a non-member, and answers requests for large objects.
#[test]
fn receives_the_largest_background_message_from_a_non_member() {
    let (network, non_member) = (Network::create(), RawPeer::generate());
    let (config, payload) = (&network.members[0].config, vec![1; Background.get_message_limit()]);
    let node = ScriptedNode::start(config);
    let mut connection = non_member.connect(config.peer_listen, Background, network.genesis_hash).unwrap();
    connection.send_message(&payload).unwrap();
    assert!(node.receive_message(non_member.get_peer_id(), Background) == payload);
}

#[test]
fn drops_a_message_during_which_two_connections_have_ended() {
    let (network, peer) = (Network::create(), RawPeer::generate());
    let config = &network.members[0].config;
    let node = ScriptedNode::start_with_peers(config, vec![peer.create_entry(config.peer_listen)]);
    let connect_peer = || peer.connect(config.peer_listen, Background, network.genesis_hash).unwrap();
    // Neither connection is read, so the large message stays unfinished until the next one replaces it.
    let mut connections = Vec::new();
    for index in 0..2 {
        connections.push(connect_peer());
        if index == 0 {
            node.send_message(peer.get_peer_id(), Background, &vec![1; 1 << 20]);
            node.send_message(peer.get_peer_id(), Background, b"poll");
        }
        wait_until(|| connections[index].stream.peek(&mut [0; 4096]).unwrap() == 4096);
    }
    assert!(connect_peer().receive_message() == b"poll");
}
