# Journal

The history of the project's decisions, with the options that failed. The [documentation](../README.md#documentation) describes the present.

| directory | content |
| --- | --- |
| `design/` | One file per decision, listed below by component |
| `measurements/` | Runs, with their methods |
| `reviews/` | Reviews and independent checks, all by models |
| [`bugs/`](bugs) | One file per bug: the cause, the fix and its test |

## Agreement and certification

- [Agreement and collection](design/agreement-and-collection.md)
- [Backlogs, retries and the leader](design/backlogs-and-retries.md)
- [Short rounds: limits as times, and admission](design/short-rounds.md)
- [Backlogs: runs, batches and sole collectors](design/backlogs.md)
- [The first height after a carry-over](design/carry-over-latency.md)
- [The certification path](design/certification-path.md)
- [Concurrent collectors](design/concurrent-collectors.md)
- [Standing collectors](design/standing-collectors.md)
- [Repair by the collector, and budgets for fallbacks](design/collector-repair.md)
- [Dishonest standing collectors](design/dishonest-collectors.md)
- [The tail with exactly a quorum](design/exact-quorum-tail.md)
- [Views that cannot finish](design/deadlocked-views.md)
- [When a failed primary is demoted](design/failover-timers.md)
- [A primary that announces false deadlocks](design/false-deadlocks.md)
- [Views that decide an attacked fork](design/fork-views.md)
- [Fewer rules against a lasting overload](design/lasting-overload.md)
- [Feedback loops under overload (not in 0.4.0)](design/overload-feedback.md)
- [Mistaken blocks](design/mistaken-blocks.md)
- [Forks without a proposer](design/optimistic-views.md)
- [Sources, deputies and the cost of a round](design/outcome-sources.md)
- [Reproducing overload](design/overload-model.md)
- [Repair by runs, and what remains of the reaction to a lag](design/repair-by-runs.md)
- [The reaction to a lag](design/retry-budget.md)
- [The peak beside a slow host](design/slow-host-peak.md)
- [The overload seeds that still fail](design/overload-seeds-at-75-percent.md)
- [Why a timeout grows in a lag](design/timeouts-in-a-lag.md)
- [A chain node that awaits each reply, on a slow disk](design/replies-on-slow-disks.md)
- [Forks with the targets of any other height](design/narrow-forks.md)
- [The tail with all members present](design/healthy-tail.md)
- [The wake-ups of a height, and the cost of a late one](design/wake-ups-of-a-height.md)

## Ceremonies

- [Moving and decommissioning a validator](design/migration.md)
- [Regions on one machine, and critical paths](design/region-emulation.md)
- [Resizing the committee](design/resizing.md)
- [Streaming the transcript archive](design/archive-streaming.md)
- [One scheduler for background traffic](design/background-scheduler.md)
- [The aggregated check, and cheaper reshares](design/aggregated-check.md)
- [Dividing a ceremony's completions](design/divided-ceremonies.md)
- [Budgets for drafts, and the handoff's serial path](design/ceremony-budgets.md)
- [Keeping ceremonies out of certification's way](design/ceremony-interference.md)
- [Pacing a handoff behind finality](design/ceremony-pacing.md)
- [The slowest host of a handoff](design/slowest-host.md)
- [Ceremony state, storage and recovery](design/ceremony-state.md)
- [Complete dealings, and their cost](design/complete-dealings.md)
- [Dealing format and verification](design/dealing-verification.md)
- [Finishing handoffs on busy hosts](design/handoffs-on-busy-hosts.md)
- [The arithmetic of a reshare](design/reshare-arithmetic.md)
- [The cost of verifiable encryption](design/verifiable-encryption.md)
- [How many members keep a part](design/holder-margin.md)
- [A ceremony's rate: spare capacity, and no starvation](design/ceremony-rate.md)
- [A refresh of a large committee](design/aggregated-refresh.md)
- [Late endorsers](design/late-endorsers.md)
- [The control pass during a ceremony](design/control-pass.md)
- [Ceremonies across the seal](design/ceremonies-across-the-seal.md)
- [Repairing one share](design/share-repair.md)
- [Recording the repaired members](design/repair-records.md)

## Identities and keys

- [Replacing a trust anchor](design/disaster-recovery.md)
- [Keeping a former network's identities out of its successor](design/former-network-identities.md)
- [A member without an anchor](design/genesis-seal.md)
- [The life cycle of identities and keys](design/identity-life-cycle.md), which supersedes the other entries on identities
- [Replay of an identity on another chain](design/identity-replay.md)
- [Making a restored data directory harmless](design/restored-secrets.md)
- [Wrapping keys outside the disk](design/wrapping-keys.md)
- [Where overwriting erases a secret](design/erasable-storage.md)
- [Keeping secrets out of swap](design/secrets-in-memory.md)
- [Signed identities and the identity table](design/signed-identities.md)
- [Identities that name no chain or no staker](design/unbound-identities.md)
- [What `decommission` and `migrate` may erase](design/erasing-commands.md)
- [A floor that outlives the data directory](design/retained-floor.md)

## Readiness and recovery

- [Restarting the whole committee](design/mass-restart.md)
- [Counting only members that can vote](design/counting-voters.md)
- [One process per identity](design/duplicate-processes.md)
- [The gap between refreshes](design/refresh-gap.md)
- [Readiness as a function of facts](design/readiness-facts.md)
- [Operator signals](design/operator-signals.md)
- [Recovery ends per epoch](design/recovery-per-epoch.md)
- [One predicate for a restored node](design/restoration.md)

## Storage

- [The scrub of logs, objects and bundles](design/blob-scrub.md)
- [Durable evidence for every irreversible step](design/durable-evidence.md)
- [A simulated disk under the real stores](design/simulated-disk.md)
- [Three syncs per height](design/mirrored-journal.md)
- [A journal commit with one round of syncs](design/one-sync-journal.md)
- [History store](design/history-store.md)
- [Sealed segments, and readiness without the archive](design/sealed-segments.md)
- [A second copy of each recent record](design/duplicate-records.md)
- [A participation report that a chain can pay on](design/participation-report.md)
- [How many syncs a journal commit waits for](design/journal-copies.md)
- [The signing journal](design/signing-journal.md)
- [Torn writes and damaged commits](design/torn-writes.md)
- [A proposer cannot choose the tallies](design/complete-tallies.md)
- [Keeping the bytes of a sealed height](design/immutable-heights.md)

## Transport

- [Agreement in datagrams](design/datagrams.md)
- [A full mesh for the Certification lane](design/full-mesh-transport.md)
- [Compressing agreement messages](design/compression.md)
- [Sessions that outlive their streams](design/idle-streams.md)
- [A budget of packets for 1,000 members](design/packet-budget.md)
- [Hidden validators and their sentries](design/sentries.md)
- [Peer transport](design/node-transport.md)
- [Stalled paths, slow readers and duplicates](design/path-failures.md)
- [The peak after a restart, and the cost of absent peers](design/restart-peak.md)

## Node and upgrades

- [The node's threads, priorities and memory](design/node-runtime.md)
- [Debian packages, and runbooks as tests](design/packages.md)
- [The structure of the protocol crate](design/protocol-structure.md)
- [Scheduled upgrades](design/scheduled-upgrades.md)
- [Upgrading a network of 0.1](design/upgrade-from-0.1.md)
- [The switching rule of a scheduled upgrade](design/upgrade-switching-rule.md)

## Cryptography

- [The eight-lane field for batch operations](design/batch-lane-field.md)
- [Batch verification and finding invalid signatures](design/batch-verification.md)
- [Checking lazy field arithmetic and constant time](design/field-correctness.md)
- [Point hints, derived sub-shares and proofs in bundles](design/point-hints.md)
- [The field backend for one signature at a time](design/single-pairing-backend.md)
- [Arithmetic without IFMA](design/arithmetic-without-ifma.md)
- [The cost of a height](design/cost-of-a-height.md)
- [Combining 267 partial signatures](design/threshold-combination.md)
- [SHA-256, ChaCha20-Poly1305 and X25519](design/transport-primitives.md)
- [Verification hints and the table of vote keys](design/verification-hints.md)
- [Chained buckets](design/chained-buckets.md)

## Relays and clients

- [Untrusted endpoints in the Rust client and the relay](design/endpoint-redundancy.md)
- [Freshness proofs for relays](design/relay-freshness.md), which supersede [confirmation by a status](design/relay-confirmation.md)
- [How a relay finds current validators](design/relay-discovery.md)
- [One download per height, from several endpoints](design/client-streams.md)
- [Clients and relays on a slow link](design/slow-client-links.md)
- [Status page](design/status-page.md)
- [Stream fan-out](design/stream-fan-out.md), and [TLS, WebSocket and newest-only streams](design/tls-in-the-relay.md)
- [TypeScript client](design/typescript-client.md)
- [Hedged downloads on a shared link](design/hedged-downloads.md)

## Ethereum

- [Ethereum adapter and relayer](design/ethereum-adapter.md)
- [Linking a block to the chain's head](design/header-ancestry.md)
- [The C library and the Python package](design/bindings.md)
- [The message gateway and its relayer](design/message-gateway.md)
- [Following the chain's head](design/following-heads.md)
- [Setting the `finalized` tag](design/engine-api.md)
- [The adapter's rosters with bound identities](design/adapter-rosters.md)
- [Solidity verifier](design/solidity-verifier.md)
- [Verified reads](design/verified-reads.md)
- [Overlapping reads of the head](design/overlapping-head-reads.md)
- [What the relayer takes from its servers](design/relayer-replies.md)
- [A reply is a hint](design/reply-is-a-hint.md)
- [Filters across a proxy's restart](design/stored-filters.md)

## Test tools

- [One adversary in the simulator](design/coordinated-adversary.md)
- [Model-checking the ceremony design](design/design-model.md)
- [Making the search find what a restart takes back](design/shadow-restarts.md)
- [The simulated chain and the supervisor](design/simulated-chain.md)
- [The simulator](design/simulator.md)
- [Searching successive disk losses](design/successive-disk-losses.md)
- [Checking the promises from outside](design/testbed.md)
- [Showing a slow host in the simulator](design/slow-host-model.md)

## Measurements

- [A first aarch64 build](measurements/aarch64.md)
- [Full-size runs on the way to 0.3](measurements/cluster-runs-0.3.md)
- [The figures that 0.3.0 published](measurements/figures-0.3.md)
- [What the fixes cost against af20bb4](measurements/cost-of-0.3-fixes.md)
- [Cryptography benchmark and timing-leak test](measurements/cryptography-benchmark.md)
- [Full-scale runs](measurements/full-scale-runs.md)
- [400 validators on one machine](measurements/one-machine.md)
- [One machine and Commonware Simplex, on 0.4.0-pre](measurements/one-machine-0.4.md)
- [One million TLS clients](measurements/million-clients.md)
- [Reads against nginx](measurements/range-reads.md)
- [Measuring on many machines](measurements/regional-measurement.md)
- [Runs in regions on the way to 0.4](measurements/regions-0.4.md)
- [Where the time goes](measurements/where-the-time-goes.md)
- [Release check of 0.1.0](measurements/release-check.md)
- [The full-size runs of version 0.2](measurements/release-runs-0.2.md)
- [Long searches of seeds](measurements/seed-searches-0.3.md)
- [Time of the test suite](measurements/test-time.md)
- [How often the directed overload tests of 0.4.0 fail on other seeds](measurements/failure-rates-0.4.md)
- [The figures of 0.4.0 on 24 hosts](measurements/figures-0.4.md)
- [Where the time goes in 0.5](measurements/where-the-time-goes-0.5.md)
- [Release check of 0.5.0](measurements/release-check-0.5.md)
- [The reproductions of bugs 147 to 152 before 0.5.0](measurements/liveness-reproductions-0.5.md)
- [The fuzzers before 0.5.0](measurements/fuzzing-0.5.md)
- [How often the directed tests fail on other seeds](measurements/failure-rates-0.5.md)
- [The seed search before 0.5.0](measurements/seed-search-0.5.md)

## Reviews

- [Review of the aggregated check](reviews/aggregated-check.md)
- [Coordinated schedules that grow a backlog](reviews/backlog-review.md)
- [Review of the checks that changed since 0.2](reviews/changed-checks.md)
- [Review of the checks that 0.4 changed](reviews/changed-checks-0.4.md)
- [Promise check of 0.4](reviews/promise-check-0.4.md)
- [An independent attempt to block a handoff](reviews/handoff-review.md)
- [Independent check](reviews/independent-check.md)
- [An adversarial review of the 0.2 protocol](reviews/protocol-review.md)
- [Checks that had been weakened after failing runs](reviews/restored-checks.md)
- [Review of the protocol and the cryptography](reviews/review.md)
- [Tests of relay freshness, secrets, streams and the storage port, before 0.4](reviews/relays-secrets-and-streams.md)
- [Review of the identity life cycle](reviews/identity-life-cycle.md)
- [Identities, readiness and the upgrade on real processes](reviews/identities-on-processes.md)
- [Tests of the participation report, sentries and the erasure watermark](reviews/participation-and-sentries.md)
- [Release check of 0.4.0](reviews/release-check-0.4.md): fuzzers, packages, input files and switches
- [The reproductions of bugs 1 to 126 on 0.4](reviews/reproductions-on-0.4.md)
- [Review of the message gateway](reviews/message-gateway.md)
- [Review of agreement and durability, before 0.3](reviews/safety-review-agreement.md)
- [Fifth pass over keys and retirement, before 0.3](reviews/safety-review-fifth-pass-keys.md)
- [Fourth pass over keys and retirement, before 0.3](reviews/safety-review-fourth-pass-keys.md)
- [Fourth pass over safety, before 0.3](reviews/safety-review-fourth-pass.md)
- [Review of keys and ceremonies, before 0.3](reviews/safety-review-keys.md)
- [Second review of keys and ceremonies, before 0.3](reviews/safety-review-second-pass-keys.md)
- [Second pass over agreement and durability, before 0.3](reviews/safety-review-second-pass.md)
- [Seventh pass over keys and retirement, before 0.3](reviews/safety-review-seventh-pass-keys.md)
- [Seventh pass over safety, before 0.3](reviews/safety-review-seventh-pass.md)
- [Sixth pass over keys and retirement, before 0.3](reviews/safety-review-sixth-pass-keys.md)
- [Sixth pass over safety, before 0.3](reviews/safety-review-sixth-pass.md)
- [Third pass over safety, before 0.3](reviews/safety-review-third-pass.md)
- [Review of the verifiable encryption](reviews/verifiable-encryption-review.md)
- [Review of the fixes of a validator's answers](reviews/0.5-answers.md)
- [Review of the fixes of the Ethereum connectors](reviews/0.5-ethereum.md)
- [A model's review of the fixes of 154 to 157 and 159](reviews/0.5-history.md)
- [Review of the fixes to floors, holders and refreshes](reviews/0.5-keys.md)
- [A model's review of the fixes of 148 to 150](reviews/0.5-liveness.md)
- [Review of the fixes of the operator's tools](reviews/0.5-operator.md)
- [A model's review of the relayer's fixes (168, 169, the stuck bid)](reviews/0.5-relayer.md)
- [Review of the fixes to watchers, discovery, full relays and the status page](reviews/0.5-streams.md)
- [Review of the testers' own fixes](reviews/0.5-testers-fixes.md)
- [Review of the fixes of 142, 146 and the probe](reviews/0.5-scores.md)
- [Review of the reviewers' fixes: the switch, the answers and the relayer](reviews/0.5-second-fixes.md)
- [Promise check of the fixes](reviews/0.5-promise-check.md)
- [Promise check of 0.5](reviews/promise-check-0.5.md)
- [Promise check of 0.5.0's final code](reviews/promise-check-0.5-final.md)
- [Review of the changes to agreement](reviews/0.5-speed-agreement.md)
- [Review of the speed changes to ceremonies, pacing, seals and downloads](reviews/0.5-speed-ceremonies.md)
- [Review of the transport's and the runtime's speed changes](reviews/0.5-speed-transport.md)
- [Review of the tests that changed since 68e770c7](reviews/0.5-speed-tests.md)
- [The loosened checks, restored](reviews/restored-checks-0.5.md)
- [Review of six fixes of the Ethereum connectors](reviews/0.5-connectors.md)
- [Review of the storage fixes](reviews/0.5-storage-fixes.md)
- [Review of the repair of a share](reviews/0.5-share-repair.md)
- [Review of late fixes of upgrades, the margin, repairs and migration](reviews/0.5-membership-fixes.md)
- [Review of agreement, load control and the changed fault tests](reviews/0.5-load-control.md)
- [The last loosened checks](reviews/restored-checks-0.5-last.md)
- [Second reading: the tests of 7228d792~8..c6fc7c09, and 3ce611a6](reviews/0.5-last-tests.md)
- [Review of the last storage fixes of 0.5](reviews/0.5-last-storage-fixes.md)
- [The last liveness fixes of 0.5](reviews/0.5-last-liveness-fixes.md)
- [Review of the last fixes of the Ethereum connectors](reviews/0.5-last-connector-fixes.md)
