# The aggregated check, and cheaper reshares

## Problem

Every member downloaded and verified every dealing: 51 MB at 1,000 members, and 300 MB with a third absent. For 42 members on one link of
300 Mbit/s, the roofline of a genesis was 57 s for the bytes. Its arithmetic, about 19 core-seconds each without IFMA, was 100 s on 8 cores.

A receiver needs only its share and the public sharing, which are linear in `n`.

## Design

[K11](../../docs/protocol/ceremonies.md#k11-aggregate) has the rule. It reuses the dealings, the record of S9, the transcript and the derivation of a share, so no stored
format changes, and a fallback deals nothing again.

| choice | alternative | why |
| --- | --- | --- |
| One aggregator, which is a receiver | four ranked ones | The check needs every receiver anyway, so this one adds no point of failure. |
| The first `q` dealers that stay | the first `q` to deal | The same. A leaver may be down. |
| A dealer sends each excerpt itself | the aggregator forwards them | That is 140 MB from one member. It could also flip a bit of a ciphertext, and learn that bit from the verdict. |
| The aggregate has the public shares | only the commitments | 48 kB more, but each member checks 1,667 points instead of evaluating 1,000. |
| No attempt below 64 receivers, in a short lead or in a refresh | always | 64 dealings have 213 kB. A failed attempt costs time that the other two lack. |

## Argument

This was argued before the code. P7 and P2 were model-checked only afterward, in [the aggregation model](../../docs/design-model.md#the-aggregation-model), which found nothing.
Let `D` be the dealers, `F` the published polynomial, and `H` the weighted sum of the correct dealers' polynomials.

**P7.** An endorser requires the signature of every receiver on the transcript. A correct one has stored `q` ciphertexts whose combination is the logarithm of `F(j)`, and whose
hashes the transcript names. The usual derivation reads exactly those, [by dealer and hash](../bugs/excerpt-names-foreign-hash.md). S9 keeps one ciphertext per dealer, so a fallback cannot replace one. If a dishonest dealer's excerpt differs
from its dealing, the receiver does not acknowledge that dealing, and gets an encryption or the dealer is left out. The correct receivers are at least `q`, so `F` is
the polynomial through their shares. That answers the objection in [dealing-verification.md](dealing-verification.md), where only `f + 1` correct members checked.

**P2.** Each endorser checks the degree and the group key itself.

**Secrecy.** A coalition sees a subset of what it saw before: the correct dealers' dealings, and its own sub-shares. Each verdict follows from public values and its own inputs.
A correct receiver takes each excerpt from its dealer, so its share is `H(j)` plus a value that the dishonest dealers chose. `D` has `q` members, so `H` is
uniform unless `q` are dishonest. None of this needs the fault bound, so a reshare hides the key from any `q - 1` members, as before.

**The genesis needs more.** With `f + 1` dishonest members, the correct shares no longer determine `F`. An aggregator could then fit one through them, in the exponent, with a constant of its choice.
So each excerpt has its dealer's constant and proof of knowledge, and every receiver checks their sum.

**P8.** Every member falls back after a bounded time, whatever it has seen, and then K3 to K10 run unchanged. A draft of an aggregate is self-contained and stays valid. At first the
attempt had its own time, which raised the bound from 7.5 to 9 windows. It now gets only what the Open has left of K1's waits, and its `2 D` are those of the Open's tiers. Members normally register
before the lead, so the attempt is as long as before. Running K3 beside the attempt would have cost the downloads that it saves, and shortening the acknowledgements' window would have cost encryptions.

**What is lost.** A dealer outside `D` that cheats is not noticed, and neither are cheats that cancel. They harm nobody. [Archives now derive the aggregate too](../bugs/aggregate-names-false-dealing.md).

## Results

Each figure is one run of a genesis. Bytes are per member, with all headers and the handshakes.

| setting | 3b399a55 | with the [window](../bugs/127-genesis-collapses.md) | and the aggregated check |
| --- | --- | --- | --- |
| Simulated: 120 members on 12 links of 12 Mbit/s | 22 s; 4.30 MB | 15 s; 1.71 MB | 9 s; 0.56 MB |
| 160 processes on 4 busy cores and one link of 100 Mbit/s | 75 s; 3.5 MB; 1.7 core-s | | 28 s; 0.94 MB; 0.65 core-s |

In the last run, the Open came after 18 s, and the shares 7 s later instead of 46.

A genesis of 1,000 in three regions took 55 s, in one run on 72 hosts of 3 cores.

400 members on one machine of 32 cores without IFMA still miss their 30 s. In three runs on a host that withheld 12 to 26% of the processors, the Open came after 24, 30 and 41 s. In the
first two, the aggregate followed within 5 s and its acknowledgements 4 s later, but not every member had its share after 45 s. With 1,000 there, no Open came in 140 s. In a profile with 200 members, the backlog of heights
starved the last derivations, and the time before the Open went to handshakes and registrations. Neither was optimized.

At 1,000, a member receives 1,000 excerpts of about 300 bytes and an aggregate of 101 kB, by calculation. The aggregator and 24 archives also download 34 MB each, so the mean is
about 1.3 MB, against a target of 12. That is worth the 700 lines, and it is the default.

## Not built

| option | bytes at 1,000 with a third absent | why not |
| --- | --- | --- |
| `f + 1` verifiers per proof, with erasure-coded bundles | 168 MB, computed | It saves 44%, and no arithmetic, since a member already skips half of the proofs. R3's endorsement file, R5's restoration and R6's scrub would each need fragments, and a returning member 233 sources instead of one. |
| Only the verifiers keep an encryption, with `f + 2 + n / 10` of them per quorum | 208 MB, computed | A record would have two correct copies instead of 233. |
| The aggregated check for the present receivers, beside encryptions for the absent | 277 MB, computed; 17 MB with five absent | **The most useful next step,** since 1,000 members are rarely all present. Each encryption would carry `f_i(j)·g`, against which it is proved, and an endorser would check that their combination is `F(j)`. It needs a third format of the encryption. |
| Dealers fixed in advance encrypt weighted sub-shares, whose sums form the bundles | about 150 MB, estimated | Each proof still needs `f + 1` verifiers per quorum, who must attest partial sums. It needs new proofs and their review. |

[Dividing the completions](divided-ceremonies.md) later built the second row at the cost of the first.
