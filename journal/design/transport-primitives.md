# SHA-256, ChaCha20-Poly1305 and X25519

## Problem

Three loads matter: certification messages of about 200 bytes, on the critical path; 15 MB of dealings per validator and ceremony; and 160,000 handshakes of four X25519 multiplications each when 400 validators start.

Timings are from a shared, loaded Zen 5 virtual machine and guided tuning only.

## Backends

Fastest of 15 samples, each primitive by itself:

| operation | portable | AVX2 and SHA extensions | AVX-512 IFMA |
| --- | --- | --- | --- |
| SHA-256, 64 KiB | 448 µs | 39 µs | the same code |
| ChaCha20, 64 KiB | 77 µs | 31 µs | 8.4 µs |
| Poly1305, 64 KiB | 19 µs | the portable code | 5.0 µs |
| encryption, 200 bytes | 470 ns | 283 ns | 235 ns |
| X25519 | 32 µs | the portable code | 19 µs |

- **SHA-256** is bound by the latency of 32 dependent round instructions per block, and equals ring on long inputs.
- **ChaCha20** keeps one row of a block in each 128-bit lane. The usual layout, one word per vector, needs 16 blocks to fill AVX-512, which a short message wastes. Rows work for both sizes and both vector widths with one generic routine; six interleaved groups hide the latency. The other layout was not built.
- **Poly1305** runs eight Horner evaluations in IFMA lanes from 256 bytes up. There is no AVX2 version, so without IFMA a 64 KiB encryption takes 54 µs against ring's 32 µs. That is 5 ms per ceremony.
- **X25519** holds (x2, z2, x3, z3) in four lanes, so a ladder step is three dependent multiplications.

## Short messages

The first AEAD (f30dc39) made two ChaCha20 calls, one for the Poly1305 key and one for the data. A call costs the latency of 20 rounds however few blocks it computes, so 200 bytes took 472 ns against ring's 331 ns. ecbb84b computes the first eight blocks in one call: 284 ns against 323 ns, and no change at 64 KiB (16.9 µs to 16.2 µs). These are medians of nine interleaved rounds.

That commit also broke the default build for a minute. It used a `subtle` feature that only the benchmark's dependencies enabled, and had been tested only with them.

## Wrong guess

Counting instruction latencies predicted 12 µs for X25519; it takes 19 µs. The estimate assumed a 3.7 GHz clock and left out the scalar inversion, and the compiler turns the shifts of the reduction into slower 32-bit multiplications. An eight-lane ladder that also carries x1·(x3, z3) would need two multiplications per step. It was not built: all handshakes of a 400-validator start cost 12 core-seconds, or 0.4 s on 32 cores.

## Zeroization

Keys, hash states and keystream buffers are zeroized on drop. Copies that the compiler leaves in registers or spills to the stack are not.

## The eight-lane ladder and the base point

A profile of a whole-cluster restart put X25519 at 16% of the busy CPU time, so the eight-lane ladder was built after
all. Medians (minima) of interleaved runs on a loaded machine:

| change | before | after |
| --- | --- | --- |
| two multiplications per step, and division steps for the inversion (measured together) | 32 (24) µs | 21 (16) µs |
| public keys by an Edwards comb, four scalar bytes per lane, 20 KB table | 21 (18) µs | 14 (11) µs |
| the same comb with selection in registers and fewer carries, against the ladder | 18 (16) µs | 12 (6) µs |

Carrying a24·(x2, z2) in the last two lanes does not work, because after a swap the other point is doubled. The factor
is applied during carry propagation instead. Two ladders in one call would gain an estimated 30% on two of a
handshake's three shared secrets, and were not built.
