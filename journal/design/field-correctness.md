# Checking lazy field arithmetic and constant time

**Problem.** The backends skip reductions wherever a bound allows it. A formula that exceeds a bound is wrong
only for rare values, so comparisons with blst pass. Constant time has the same property: no functional test
sees it.

## Bounds

| option | result |
| --- | --- |
| Normalize after every addition | Built first. Lazy additions, together with a fused doubling loop, then gained about 9% on G1 multiplication. |
| Bounds in the types | Needs arithmetic on const generics, which stable Rust lacks. |
| Written rules, and a test backend that asserts them (chosen) | No run-time cost. `field/bounds.rs` runs the formulas on values that carry their worst case. |

The formulas have no data-dependent control flow, so one run covers all inputs. `field/tests.rs` checks the
other side: each real backend at the limits of the rules, against big integers.

Two mistakes showed up when the bounds were worked out, and no random test had failed on either:

- The first magnitude limit was 2^14. The first residue reduction returned up to 16 p, and its bound had no
  fixed point above about 10,000. The limit is now 2^13; G2 addition, the largest user, needs about 4,000.
- A draft of the cyclotomic square added a lazily doubled term to a sum of weight 10. On 64-bit limbs the
  reduction could then reach 4.02 p, past its two conditional subtractions. The test backend now rejects that.

Constants are derived, not transcribed. Velu's formulas give RFC 9380's 11-isogeny from the isogenous curve
alone, and the RFC's vectors confirm the sign.

## Constant time

Scalar multiplication splits the scalar with the GLV endomorphism, uses signed 5-bit windows, reads the whole
table for each digit and adds with complete formulas. Inversion runs a fixed 900 division steps: 2.5 us, where
Fermat's method took about 29 us (shared machine).

Two checks of a release build, made once with rustc 1.95:

- Valgrind's memcheck, with the secret marked undefined, reported no dependent branch or address in signing,
  signature encoding or key derivation. A variable-time control gave 13 reports. Valgrind's processor selects
  the portable backend, so this covers only that one.
- Single-stepping gave identical instruction addresses for the secrets 1, -1 and two random ones: 748,924
  instructions for signing and key derivation with IFMA, and 1,063,943 for signing with MULX. This covers
  branches, not data addresses.

The statistical test in `pelagic-bench` is the repeatable check, and it runs on every backend.
