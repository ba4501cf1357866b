# Ceremony state, storage and recovery

## Problem

A ceremony must resume after a crash at any step, serve a member that missed it, and leave certification's disk and
sockets alone.

## Decisions

**Reconcile instead of stepping.** Applying a log entry only changes a small `Transcript`. A separate pass compares
that with what the validator holds and starts the next job. A restart, a missed ceremony and the normal case are the
same code, and the only durable ceremony state is the log, the own dealing, the decryption key and the share.

**Only about 24 members store all dealings.** The starting design has every voter hold every dealing durably. That is
400 x 400 x 25.6 kB = 4.1 GB per ceremony, and the test machine's disk wrote 235 MB/s (`dd`, 2 GB, `fdatasync`): 17 s of
saturation, against a 20 s target for the whole handoff, on the disk that takes three fsyncs per validator and height.
This design was rejected on that arithmetic and not built. Voters now hold the dealings in memory, each dealer stores
its own, and every 17th receiver archives all of them: 0.25 GB. What it costs: if every holder of a dishonest dealer's
dealing crashes, the Close cannot be completed, so a new Close is valid after 16 windows without an entry. A member
that missed a ceremony and finds no archivist asks for a refresh.

**Responses are not signed or logged.** Each voter counts the responses that reach it over authenticated connections,
and that count is its own condition for Qualify. A signed list would make 400 validators verify 400 signatures to learn
the same thing. Complaints verify themselves, and they are logged.

**Dealings are signed with a Schnorr key in G1.** With BLS vote keys, 400 distinct messages and keys cost 400 Miller
loops per validator. Schnorr signatures join the batch that checks the dealings' other proofs.

**A registration names one ceremony.** "The key is unused" would need a set of all past keys, which a joiner cannot
authenticate. A registration for `(log, number)` is valid for that Open only, and `number` restarts in each log, so a
node that skips epochs needs no counter.

**Jump by certificate.** A node that is behind takes the committee and the sharing from the roots in the newest final
certificate and fetches them by hash. It never replays past committees' logs, so their vote keys have no authority.

**Receipts of earlier epochs are implied.** A validator acknowledges an epoch's heights only with the preceding epoch's
receipts on disk. One final height therefore proves that all earlier epochs' receipts are on `f + 1` disks, and a
joiner has to fetch only the current epoch before it signs. The rest is backfilled.
