# The reproductions of bugs 147 to 152 before 0.5.0

One run each, on a release build with f95246f5. The scripts ran two at a time on three cores, which builds also used; the machine's load average was 80 to 176 on 32 cores.
Those of 147 need four idle cores each. No control and no earlier build ran beside them, so their failures neither measure the bug nor exclude a regression.

| bug | case | result |
| --- | --- | --- |
| 147 | wiped disks beside a slow host | **Fails** P6, P7, `latency` and `run`: 19 of 130 heights arrived, and 53 members ended with a share |
| 147 | a handoff beside a slow host | **Fails** P6, P7 and `latency`: 7 of 130 heights arrived, the slowest after 26 s, and 55 members ended with a share |
| 149 | a burst at short rounds | **No result:** finality lagged before the burst |
| 149 | a burst under jitter and loss | Passes: 0 of 363 heights over 2 s |
| 150 | a brief loss in a deep pipeline | Passes: 0 of 1,544 heights over 2 s, and at most 1.6 s |
| 150 | a returning member | Passes: the first height after 3.1 s |
| 147 | `reproduce_saturation.py --validators 80 --cores 1`, with AVX2, on a fourth core | Passes: 100 of 100 heights, every fifth in 193 to 803 ms. It was not seen to fail on 0.4.0 here |

Bugs 148, 151 and 152 have no script.
