# Cryptography benchmark and timing-leak test

## Problem

The speed targets are ratios to blst and commonware, on machines where identical runs differ by up to 1.7x. Fast code for secrets also needs evidence that it stayed constant-time.

## Method

**Clock.** The first runner used wall-clock time. Beside other work, three samples of one operation ranged from 64 µs to 239 µs, and commonware's batch check read 389 ms. The runner now uses the CPU time of the process, which excludes preemption and would count a peer's helper threads. The peers' figures then matched the reference figures of the targets (808 µs, 133 µs, 23.1 ms, 571 ms, 14.0 s) within 11%. The exception is the batch of 1,000: 113 ms here with decoding, against a reference of 73 ms. Against 73 ms the ratio is 3.8. Variation of about 1.4x remains under load, so contenders still alternate.

**The peer's reshare.** Producing commonware's messages honestly means that 400 players each check 267 dealings. Only the measured player does; the others sign the message that it signed. The messages are the same, and the measured code verifies all of them.

**Dependencies.** The peers add 143 crates, so the `peers` feature is off by default.

## Comparison

Commit 98b1d93, on a shared Zen 5 virtual machine at a load of about 6 to 12 on 32 cores, for tuning only. It ran in 108 s.

```
verify a signature, prepared key                        median   minimum   maximum    ratio
  pelagic                                             146.40µs  136.74µs  171.33µs     1.00
  pelagic without IFMA                                859.12µs  836.83µs    1.03ms     5.87
  blst                                                894.85µs  860.76µs    1.10ms     6.11
  commonware                                          818.89µs  793.90µs  970.81µs     5.59

sign                                                    median   minimum   maximum    ratio
  pelagic                                              46.41µs   45.27µs   51.00µs     1.00
  pelagic without IFMA                                167.02µs  153.45µs  242.09µs     3.60
  blst                                                138.87µs  133.66µs  184.99µs     2.99
  commonware                                          125.67µs  121.20µs  165.72µs     2.71

267 received partials to a verified signature           median   minimum   maximum    ratio
  pelagic                                               1.92ms    1.77ms    2.17ms     1.00
  pelagic without IFMA                                 10.91ms   10.07ms   11.42ms     5.69
  pelagic, from uncompressed partials                   1.12ms    1.02ms    1.25ms     0.59
  commonware                                           22.15ms   21.26ms   28.13ms    11.56

find 133 invalid partials among 400                     median   minimum   maximum    ratio
  pelagic                                              54.54ms   53.11ms   60.83ms     1.00
  commonware                                          548.11ms  516.03ms  774.50ms    10.05

verify 1,000 signatures under one key                   median   minimum   maximum    ratio
  pelagic                                              19.07ms   18.49ms   20.71ms     1.00
  commonware                                          112.99ms  110.51ms  117.06ms     5.92

one validator's whole reshare, 267 dealings             median   minimum   maximum    ratio
  pelagic                                             365.31ms  344.37ms  558.30ms     1.00
  pelagic, from compressed points like commonware     582.21ms  549.02ms  624.33ms     1.59
  pelagic, checking all 400 dealings                  425.55ms  391.97ms  440.19ms     1.16
  pelagic without IFMA                                   1.95s     1.85s     1.97s     5.35
  commonware, commitments in G1                         13.49s    12.17s    14.71s    36.93

SHA-256, 200 bytes                                      median   minimum   maximum    ratio
  pelagic                                             174.00ns  170.00ns  182.00ns     1.00
  ring                                                222.00ns  220.00ns  240.00ns     1.28

ChaCha20-Poly1305 encryption, 200 bytes                 median   minimum   maximum    ratio
  pelagic                                             267.00ns  248.00ns  286.00ns     1.00
  pelagic without IFMA                                323.00ns  306.00ns  352.00ns     1.21
  ring                                                306.00ns  299.00ns  317.00ns     1.15

SHA-256, 65536 bytes                                    median   minimum   maximum    ratio
  pelagic                                              41.96µs   41.16µs   42.61µs     1.00
  ring                                                 41.46µs   40.82µs   43.04µs     0.99

ChaCha20-Poly1305 encryption, 65536 bytes               median   minimum   maximum    ratio
  pelagic                                              15.53µs   15.15µs   16.75µs     1.00
  pelagic without IFMA                                 53.54µs   53.02µs   56.63µs     3.45
  ring                                                 31.84µs   31.42µs   35.83µs     2.05

X25519 shared secret                                    median   minimum   maximum    ratio
  pelagic                                              20.81µs   20.47µs   27.37µs     1.00
  pelagic without IFMA                                 47.73µs   34.22µs   55.94µs     2.29
  x25519-dalek                                         69.93µs   45.06µs   85.48µs     3.36
```

## Timing-leak test

The fixed secret is 1, the most extreme input for a multiplication: almost every window is zero. A variable-time multiplication is the control, so a test that cannot see leaks fails. The same commit and machine, 3 s per operation. The batch operations got only 768 to 6,912 samples, so their bound is the weakest.

```
instruction set Portable                           samples   max |t|
  control: variable-time multiplication              46848    2891.2  leaks, as expected
  scalar arithmetic and encoding                   4000000       1.5  no leak found
  BLS signature                                      24576       1.5  no leak found
  G1 generator multiplication                        25600       2.1  no leak found
  G2 generator multiplication                         7168       1.1  no leak found
  16 commitments                                      1536       1.1  no leak found
  16 Diffie-Hellman keys, compressed                  1536       1.9  no leak found
  Schnorr signature                                  12032       0.7  no leak found
  Diffie-Hellman proof                                6144       1.3  no leak found
  X25519                                             83968       1.4  no leak found
  HKDF                                              894208       1.3  no leak found
  ChaCha20-Poly1305, 1,024 bytes                   1425408       1.5  no leak found
  rejection of a wrong tag                         4000000       1.5  no leak found

instruction set Avx2                               samples   max |t|
  control: variable-time multiplication              61184    3240.4  leaks, as expected
  scalar arithmetic and encoding                   4000000       1.2  no leak found
  BLS signature                                      11776       2.7  no leak found
  G1 generator multiplication                        10496       0.5  no leak found
  G2 generator multiplication                         3072       1.1  no leak found
  16 commitments                                       768       1.2  no leak found
  16 Diffie-Hellman keys, compressed                   768       1.8  no leak found
  Schnorr signature                                   5376       0.3  no leak found
  Diffie-Hellman proof                                2560       1.8  no leak found
  X25519                                             27648       1.1  no leak found
  HKDF                                             2758912       1.8  no leak found
  ChaCha20-Poly1305, 1,024 bytes                   2097408       1.4  no leak found
  rejection of a wrong tag                         4000000       0.9  no leak found

instruction set Ifma                               samples   max |t|
  control: variable-time multiplication             193024    1645.6  leaks, as expected
  scalar arithmetic and encoding                   4000000       1.4  no leak found
  BLS signature                                      98304       1.1  no leak found
  G1 generator multiplication                       110848       1.7  no leak found
  G2 generator multiplication                        43520       1.7  no leak found
  16 commitments                                      3328       2.4  no leak found
  16 Diffie-Hellman keys, compressed                  6912       2.1  no leak found
  Schnorr signature                                  59136       1.7  no leak found
  Diffie-Hellman proof                               28672       1.5  no leak found
  X25519                                            128768       2.3  no leak found
  HKDF                                             2971392       1.5  no leak found
  ChaCha20-Poly1305, 1,024 bytes                   4000000       0.9  no leak found
  rejection of a wrong tag                         4000000       2.0  no leak found
```

## After the hints and the lane kernels

Commit 3920e5f against fc9a953. Three runs of each ran at the same time, beside three reshare comparisons and the
timing-leak test: ten processes on 32 cores. The host was about twice as slow as above and varied between cores,
so the ratios are noisy. The serial runs used one core of the otherwise idle machine, and hit their 80 s timeout
after three of six runs.

| Speedup | Before, concurrent | After, concurrent | Before, serial | After, serial |
| --- | --- | --- | --- | --- |
| 267 compressed partials, over commonware | 13.8, 10.3, 9.5 | 11.6, 11.3, 13.7 | 8.9, 8.4 | 11.8 |
| Find 133 invalid partials | 12.3, 10.1, 10.4 | 9.4, 9.2, 10.2 | 9.4, 9.3 | 9.6 |
| Verify 1,000 signatures | 9.4, 7.1, 7.0 | 8.6, 8.4, 9.4 | 6.4, 6.3 | 8.9 |
| Sign | 2.7, 3.4, 3.5 | 3.0, 2.7, 3.5 | 3.4, 3.3 | 3.5 |
| Verify, over blst | 6.4, 7.3, 7.3 | 6.5, 6.4, 7.2 | 7.1, 6.9 | 7.1 |
| X25519, over x25519-dalek | 2.2, 3.1, 3.0 | 5.1, 5.2, 5.2 | | |

In the serial runs, compressed partials went from 5.49 and 5.54 ms to 4.15 ms, and uncompressed ones from 3.12 and
3.14 ms to 2.71 ms.

A reshare took 354 and 441 ms against commonware's 16.1 and 22.9 s, and 586 and 592 ms with every third dealer
absent. The third run hit its 100 s timeout.

The timing-leak test, at 2 s per operation and now with X25519 key generation, found no leak: the largest |t| was
3.0, and at least 719 for the control.
