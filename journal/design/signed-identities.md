# Signed identities and the identity table

## The problem

In 0.2, the only signature in a public identity covered the initial key and the transport key, and no sealed state
recorded that key. A model's review reproduced four consequences:

- A leaver that was listed again had erased its initial key. If it missed that handoff and `f` other disks were lost, the
  group key was lost.
- Anyone could register a member's identity with another address.
- A node erased every initial key once it held any final share, also one made for a later roster. A joiner that missed
  its only epoch never erased its key.
- A roster that paired a member's transport key with other keys made that member panic.

## The decision

One signature covers the whole identity, with a sequence number and a range of epochs. Each Open names the hash of a
table of the sealed identities. That table decides both admission and erasure, so a key that its owner has erased is
one that no roster can add. The options below were compared by reasoning and arithmetic; only the chosen ones were built.

| question | chosen | rejected |
| --- | --- | --- |
| Where is the table authenticated? | In the Open's header. A certificate's `transcript_root` covers it, so a member that jumps can verify it, and endorsers already compare headers. | `committee_root`: changes every verifier. The sealing entry: no certificate covers it. The sharing record: checked only after the whole ceremony. |
| Which signature? | The initial key's registration, with the identity as its context. No more bytes or verification. | Another by the vote key: a pairing per identity, and the transport key could still be copied. |
| When is a key erased? | When a final sharing's table has spent it, and its Open does not name it. | By expiry alone: the key would decrypt a superseded sharing for up to 1,024 epochs. |
| Is a named initial key copied? | No, it stays under its own name. | 0.2's copy, which existed only because the original was erased early. |
| How long is the range? | 1,024 epochs, or 256 days by default. | 128 would keep the table small, but `keygen` cannot know the chain's epoch, so its default range would fail after 32 days. Unbounded: so is the table. |
| What bounds the table? | 24,000 records of 40 bytes. Beyond that, the identities nearest to their expiry expire early. | One object per epoch: a joiner would fetch up to 1,024. |

At 40 joiners per epoch the table fills after 600 epochs, and after 138 if 133 members also renew in every epoch.

## Wrong guesses

- The first design had no limit on records. At full churn it came to 2.3 MB, and a message holds 1 MiB.
- Finding the own index by all three keys seemed enough for a pending joiner whose transport key is copied. The new test
  still panicked: a reminder made the joiner register, and it verified its own registration under the copier's key.
- The table was first read from the disk after each seal. Five existing tests submit a roster at the instant of a seal, and
  got a retryable error. A validator that derived the table now keeps it in memory.
- A lower sequence number does not by itself make a key erasable. If its range ends later than that of the sealed identity,
  the record expires first, and the older identity becomes valid again.

## What remains

- X25519 keys have no proof of possession here. A staker that is sealed with a pending joiner's transport key keeps that
  joiner out until one of them leaves or changes keys.
- On a chain past epoch 1,023, a first `keygen` needs `--first-epoch`.
- A handoff that 0.2 opened completes under 0.2's rules.
