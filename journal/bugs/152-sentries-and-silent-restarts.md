# 152: With exactly `q`, a sentry's uplink, a silent restart or blocked datagrams took over 2 s

**Found by** the reviews of 0.4.0.

## A sentry without an uplink

- **Cause.** It answers heartbeats, so only the streams' timeouts found it.
- **Fix.** An overdue answer makes every sentry dial a few peers. The routes of one that reaches none, while another does, are replaced. It keeps its session, since a dishonest sentry can claim to
  be fast. The sentry's protocol is unchanged.
- **Result.** `scripts/check-sentries --measure`: 1,225 and 1,395 ms, against 3,762 ms.
- **Rejected,** by argument: a sentry's report that nothing arrives. It cannot be told from paused peers, and needs a new protocol.
- **Tests.** `moves_the_routes_of_a_sentry_that_answers_heartbeats_but_reaches_no_peer`, `unanswered_probe_causes_a_test_of_the_routes`.

## A start beside a paused sentry

- **Cause.** Its kernel accepted the check of the own address, which then waited 2 s, and passed without having reached any process. T12's test of a listed address did the same.
- **Fix.** After 400 ms, both also try the name's next address. That finds a duplicate which the paused sentry used to hide.
- **Test.** `own_check_finds_a_duplicate_behind_an_address_that_accepts_and_never_answers`.

## A restart behind silent connections

- **Cause.** T12 gives the connected process 2 s.
- **Fix.** The wait ends after a quarter of that if the connected process had the listed address, its host acknowledges nothing, and the new process answers there. An idle session already yields
  to the first and the last fact alone, and a process that has lost its listed address exits by its own check.
- **Not fixed.** A proxy that acknowledges for a dead host still costs 2 s, since that looks like a paused process. So does a pair without working datagrams.
- **Rejected,** by argument: admitting the new process until the old one answers. A pause of under 2 s would then let two vote.
- **Test.** `silent_host_loses_its_connection_early_only_to_the_process_that_has_taken_its_address`. Finality after such a restart was not measured.

## All datagrams dropped

- **Cause.** Lost signatures were reported to the protocol only when an idle stream was opened again. A collector whose stream was open got them at the third retry.
- **Fix.** After 400 ms without any datagram, each collector that may lack a signature gets a fallback, and is reported.
- **Result.** 76 members in three regions, exactly `q` running, on four cores of a busy machine. The slowest height took 2.3, 3.6 and 2.6 s before, and 1.6, 1.9, 1.8 and 1.8 s after, not
  alternately. With 100 members, which saturate those cores, it took 2.9 s, against 3.9 s with 68e770c7.
- **Wrong guess.** The handshakes were blamed first. [Keeping the streams to the standing collectors open](152-standby-streams.patch) gave 2.7, 2.5 and 2.2 s. Opening 4 idle streams per tick instead
  of 128 showed no gain beyond the noise.
- **Not measured** at 400, where the outage still opens every pair's stream.
- **Tests.** `signature_is_reported_as_lost_once_and_only_if_no_datagram_arrives`, `pause_of_the_sender_loses_no_signature`.
