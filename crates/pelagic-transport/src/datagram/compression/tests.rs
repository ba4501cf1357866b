use pelagic_types::bytes::Bytes;
use pelagic_types::message::{AgreementMessage, MemberSignature, Message, Outcome, Subject, WireCertificate};
use pelagic_types::statement::Statement;
use pelagic_types::test_support::Fixture;

use super::*;

/// The session identifier, the nonce, the message's size and the tag.
const DATAGRAM_OVERHEAD: usize = 34;
const COLLECTOR: PeerId = PeerId([0; 32]);
const SIGNER: PeerId = PeerId([1; 32]);

fn generate_bytes<const SIZE: usize>(seed: u64) -> Bytes<SIZE> {
    let mut rng = fastrand::Rng::with_seed(seed);
    Bytes(std::array::from_fn(|_| rng.u8(..)))
}

/// Returns the subject and the outcome of each step of `height`, with the sizes of a committee of 1,000.
fn create_steps(height: u64) -> [(Subject, Outcome); 3] {
    let fixture = Fixture::new(4);
    let mut block = fixture.create_block(height, 0, 0);
    (block.block_hash, block.parent_hash) = (generate_bytes(height), generate_bytes(height - 1));
    let statement = Statement::Vote(fixture.create_vote(&block, 0));
    let (mut quorum, sharing) = (fixture.create_quorum(statement).into_inner(), generate_bytes(1 << 32));
    quorum.bitmap = generate_bytes::<125>(height << 16).0.into();
    let mut final_certificate = fixture.finalize_block(&block).into_inner();
    let body = &mut final_certificate.body;
    (body.committee_size, body.signer_bitmap, body.transcript_root) =
        (1000, quorum.bitmap.clone(), sharing.0);
    let mut certificate = WireCertificate(final_certificate.clone());
    certificate.0.receipt = None;
    [
        (Subject::Statement(statement), Outcome::Quorum(quorum.clone())),
        (Subject::Certificate { quorum, sharing }, Outcome::Certificate(certificate.clone())),
        (Subject::Receipt { certificate, sharing }, Outcome::from(&final_certificate)),
    ]
}

fn encode_signature(subject: &Subject, signer: PeerId) -> Arc<[u8]> {
    let seed = u64::from(signer.0[0]) << 40;
    let share_key = subject.get_sharing().map(|_| generate_bytes(seed + 1));
    let message = AgreementMessage::Signature {
        subject: subject.clone(),
        signature: MemberSignature { point: generate_bytes(seed + 2), share_key },
        outcomes: Vec::new(),
        sources: Vec::new(),
        is_retry: false,
    };
    Message::from(message).encode().into()
}

/// Returns what `sender` puts into datagrams for `recipient`.
fn send_message(sender: &mut Compressor, recipient: PeerId, payload: &Arc<[u8]>) -> Vec<Arc<[u8]>> {
    let compressed = sender.compress_message(Instant::now(), payload);
    sender.select_payloads(recipient, payload, compressed.as_ref()).cloned().collect()
}

/// Returns the messages that `recipient` has delivered since the last call, after those of `sender` in `frames`.
fn receive_frames(recipient: &mut Compressor, sender: PeerId, frames: &[Arc<[u8]>]) -> Vec<Arc<[u8]>> {
    frames.iter().for_each(|frame| recipient.handle_message(Instant::now(), sender, frame));
    recipient.delivered.drain(..).map(|(_, payload)| payload.into()).collect()
}

fn take_replies(compressor: &mut Compressor) -> Vec<Arc<[u8]>> {
    compressor.replies.drain(..).map(|(_, frame)| frame).collect()
}

#[test]
fn signature_of_the_largest_committee_fits_200_bytes_after_the_first_share_key() {
    let [mut signer, mut collector] = [(); 2].map(|()| Compressor::default());
    let mut frame_counts = Vec::new();
    for (subject, _) in (1..3).flat_map(create_steps) {
        send_message(&mut collector, SIGNER, &encode_signature(&subject, COLLECTOR));
        let payload = encode_signature(&subject, SIGNER);
        let frames = send_message(&mut signer, COLLECTOR, &payload);
        let size = DATAGRAM_OVERHEAD + frames.last().unwrap().len();
        println!("signature: {} to {size} bytes", DATAGRAM_OVERHEAD + payload.len());
        assert!(size < 200, "size {size}");
        frame_counts.push(frames.len());
        assert_eq!(receive_frames(&mut collector, SIGNER, &frames), [payload]);
    }
    assert_eq!(frame_counts, [1, 2, 1, 1, 1, 1]);
    assert!(collector.replies.is_empty());
}

#[test]
fn outcome_is_compressed_only_for_a_member_that_has_signed_its_subject() {
    let [mut signer, mut collector] = [(); 2].map(|()| Compressor::default());
    for ((subject, outcome), max_size) in create_steps(2).into_iter().zip([250, 200, 130]) {
        send_message(&mut collector, SIGNER, &encode_signature(&subject, COLLECTOR));
        let payload: Arc<[u8]> = Message::from(outcome).encode().into();
        assert_eq!(send_message(&mut collector, SIGNER, &payload), std::slice::from_ref(&payload));
        let signature = send_message(&mut signer, COLLECTOR, &encode_signature(&subject, SIGNER));
        receive_frames(&mut collector, SIGNER, &signature);
        let frames = send_message(&mut collector, SIGNER, &payload);
        let size = DATAGRAM_OVERHEAD + frames[0].len();
        println!("outcome: {} to {size} bytes", DATAGRAM_OVERHEAD + payload.len());
        assert!(size < max_size, "size {size}");
        assert_eq!(receive_frames(&mut signer, COLLECTOR, &frames), [payload]);
    }
}

#[test]
fn collector_that_lacks_the_subject_and_the_share_key_requests_both() {
    let [mut signer, mut collector] = [(); 2].map(|()| Compressor::default());
    let payload = encode_signature(&create_steps(2)[1].0, SIGNER);
    // The share key is lost.
    let mut frames = send_message(&mut signer, COLLECTOR, &payload).split_off(1);
    for _ in 0..2 {
        assert_eq!(receive_frames(&mut collector, SIGNER, &frames), []);
        receive_frames(&mut signer, COLLECTOR, &take_replies(&mut collector));
        frames = take_replies(&mut signer);
    }
    assert_eq!(receive_frames(&mut collector, SIGNER, &frames), [payload]);
}

#[test]
fn own_signature_releases_the_held_ones_which_have_caused_few_requests() {
    let (mut collector, subject) = (Compressor::default(), create_steps(2)[0].0.clone());
    let payloads = Vec::from_iter((1..=255).map(|byte| {
        let (peer, payload) = (PeerId([byte; 32]), encode_signature(&subject, PeerId([byte; 32])));
        let frames = send_message(&mut Compressor::default(), COLLECTOR, &payload);
        assert_eq!(receive_frames(&mut collector, peer, &frames), []);
        payload
    }));
    assert!((2..64).contains(&collector.replies.len()), "{} requests", collector.replies.len());
    send_message(&mut collector, SIGNER, &encode_signature(&subject, COLLECTOR));
    assert_eq!(receive_frames(&mut collector, SIGNER, &[]), payloads);
    assert!(collector.peers.values().all(|state| state.held_size == 0));
}

/// Returns the subjects of the deepest pipeline, step by step.
fn list_pipeline_subjects() -> Vec<Subject> {
    let heights = Vec::from_iter((1..=MAX_PIPELINE_DEPTH).map(create_steps));
    (0..3).flat_map(|step| heights.iter().map(move |steps| steps[step].0.clone())).collect()
}

#[test]
fn collector_holds_one_step_of_a_whole_pipeline_until_it_has_signed() {
    let [mut signer, mut collector] = [(); 2].map(|()| Compressor::default());
    for subjects in list_pipeline_subjects().chunks(MAX_PIPELINE_DEPTH as usize) {
        let payloads = Vec::from_iter(subjects.iter().map(|subject| encode_signature(subject, SIGNER)));
        for payload in &payloads {
            assert_eq!(
                receive_frames(&mut collector, SIGNER, &send_message(&mut signer, COLLECTOR, payload)),
                []
            );
        }
        for subject in subjects {
            send_message(&mut collector, SIGNER, &encode_signature(subject, COLLECTOR));
        }
        assert!(receive_frames(&mut collector, SIGNER, &[]) == payloads);
    }
}

#[test]
fn collector_keeps_its_subjects_of_a_whole_pipeline() {
    let [mut signer, mut collector] = [(); 2].map(|()| Compressor::default());
    let subjects = list_pipeline_subjects();
    for subject in &subjects {
        send_message(&mut collector, SIGNER, &encode_signature(subject, COLLECTOR));
    }
    for subject in &subjects {
        let payload = encode_signature(subject, SIGNER);
        let frames = send_message(&mut signer, COLLECTOR, &payload);
        assert_eq!(receive_frames(&mut collector, SIGNER, &frames), [payload]);
    }
}

#[test]
fn all_peers_together_claim_at_most_53_megabytes() {
    assert!((1..=1100).all(|peer_count| peer_count * compute_max_held_size(peer_count) <= 53_000_000));
}

#[test]
fn peer_claims_bounded_memory_and_evicts_no_fragment_of_another() {
    let [mut signer, mut collector] = [(); 2].map(|()| Compressor::default());
    let (subject, flooder) = (create_steps(2)[1].0.clone(), PeerId([2; 32]));
    send_message(&mut collector, SIGNER, &encode_signature(&subject, COLLECTOR));
    let payload = encode_signature(&subject, SIGNER);
    let frames = send_message(&mut signer, COLLECTOR, &payload);
    receive_frames(&mut collector, SIGNER, &frames[..1]);
    for seed in 0..1000 {
        let unknown = Frame::Compressed { digests: &[generate_bytes(seed).0], delta: &[] }.encode();
        receive_frames(&mut collector, flooder, &[Frame::Fragment(&seed.to_le_bytes()).encode(), unknown]);
    }
    assert_eq!(collector.store.count_fragments(), 3 + PEER_FRAGMENT_COUNT);
    assert!((1..=compute_max_held_size(2) / HELD_ENTRY_COST).contains(&collector.held.len()));
    assert_eq!(receive_frames(&mut collector, SIGNER, &frames[1..]), [payload]);

    collector.drop_expired(Instant::now() + HOLD_TIMEOUT);
    assert_eq!((collector.held.len(), collector.peers[&flooder].held_size), (0, 0));
    collector.reset_peer(flooder);
    assert_eq!(collector.store.count_fragments(), 3);
}

#[test]
fn malformed_or_oversized_delta_is_dropped() {
    let (mut collector, fragment) = (Compressor::default(), [7; 32]);
    let digests = [compute_digest(&fragment)];
    let frames = [
        Frame::Fragment(&fragment).encode(),
        Frame::Compressed { digests: &digests, delta: &[0xff; 9] }.encode(),
        compress_message(&[], &digests, &fragment),
        compress_message(&[7; 1167], &digests, &fragment),
        compress_message(&[7; 1166], &digests, &fragment),
    ];
    assert_eq!(receive_frames(&mut collector, SIGNER, &frames), [[7; 1166].into()]);
}

/// Members 0 to 2 are correct, and member 3 edits its frames. Frames are lost, reordered and duplicated, and members restart.
#[test]
fn random_schedules_deliver_only_what_a_correct_sender_has_sent() {
    let steps = Vec::from_iter((1..5).flat_map(create_steps));
    let peers = [0, 1, 2, 3].map(|index| PeerId([index; 32]));
    let mut released_count = 0;
    for seed in 0..20 {
        let (mut rng, mut now) = (fastrand::Rng::with_seed(seed), Instant::now());
        let mut members = peers.map(|_| Compressor::default());
        let (mut in_flight, mut sent) = (Vec::<(usize, usize, Arc<[u8]>)>::new(), Vec::new());
        for _ in 0..2000 {
            let (index, recipient) = (rng.usize(..4), rng.usize(..4));
            match rng.u8(..100) {
                0 => {
                    members[index] = Compressor::default();
                    members[recipient].reset_peer(peers[index]);
                }
                1 => {
                    now += HOLD_TIMEOUT / 2;
                    members[index].drop_expired(now);
                }
                2..25 => {
                    let (subject, outcome) = rng.choice(&steps).unwrap();
                    let payload = if rng.bool() {
                        encode_signature(subject, peers[index])
                    } else {
                        Message::from(outcome.clone()).encode().into()
                    };
                    let frames = send_message(&mut members[index], peers[recipient], &payload);
                    in_flight.extend(frames.into_iter().map(|frame| (index, recipient, frame)));
                    sent.push((peers[index], payload));
                }
                _ if in_flight.is_empty() => {}
                action => {
                    let (sender, recipient, frame) = in_flight.swap_remove(rng.usize(..in_flight.len()));
                    in_flight.extend((action < 30).then(|| (sender, recipient, frame.clone())));
                    let mut frame = frame.to_vec();
                    if sender == 3 {
                        let offset = rng.usize(..frame.len());
                        frame[offset] = rng.u8(..);
                        frame.truncate(if rng.u8(..4) == 0 { offset + 1 } else { frame.len() });
                    }
                    if action < 90 {
                        members[recipient].handle_message(now, peers[sender], &frame);
                        let is_fragment = matches!(Frame::decode(&frame), Some(Frame::Fragment(_)));
                        released_count += if is_fragment { members[recipient].delivered.len() } else { 0 };
                    }
                }
            }
            for (index, member) in members.iter_mut().enumerate() {
                in_flight
                    .extend(member.replies.drain(..).map(|(peer, frame)| (index, peer.0[0].into(), frame)));
                for (sender, payload) in member.delivered.drain(..).filter(|(sender, _)| *sender != peers[3])
                {
                    assert!(sent.contains(&(sender, payload.into())), "seed {seed}");
                }
                let held_messages = member.held.values().flat_map(|held| &held.messages);
                let held_size: usize =
                    held_messages.map(|(_, message)| HELD_ENTRY_COST + message.len()).sum();
                assert_eq!(
                    held_size,
                    member.peers.values().map(|state| state.held_size).sum::<usize>(),
                    "seed {seed}"
                );
            }
        }
    }
    assert!(released_count > 100, "released_count {released_count}");
}
