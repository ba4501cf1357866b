# Long searches of seeds

All used the model arithmetic.

| search | build | result |
| --- | --- | --- |
| `--from 200000 --to 300000` | 8bf2f6b | 98,000 seeds ended, and 10 failed. Four ranges of 500 did not end in time, and have no verdict. |
| `--attack disk-losses --to 4000` | e5ba234 | [Seed 3159](../bugs/new-joiner-ready-before-roster.md) failed. One more did not end. |
| `--attack disk-losses --from 3000 --to 9000` | 8d030dc | Seed 7623 failed. |
| `--attack overload --to 3000` | cdca1e5 with the change of b51ec39 | All passed, with 6,060 handoffs and 210 carry-overs. |

| seed | cause |
| --- | --- |
| 228287 | [An older sharing after a jump](../bugs/new-older-sharing-after-jump.md), since fixed. |
| 268192 | Every epoch was shorter than a ceremony and carried over, so a member never got a share. That is a known issue. |
| 213407, 222067, 242717, 261501, 290412 | Not traced. They have the same message, after over 100 short epochs. |
| 209351 | Its epochs carried over too. After 47 of them, the dishonest `ForkingProposer` repeated one proposal endlessly. |
| 272526, 293742 | [An overload's backlog did not drain](../bugs/new-backlog-after-restart-of-all.md) in 120 s. |
| 7623 | The simulated operator stopped a leaver whose identity it had just renewed, and a roster then listed that node. It now restarts it. |

The 19 fuzz targets ran for 60 s each. `evidence` had outdated seeds, and `bundle` expected a round trip for an input with another format's
tag. Both targets were corrected, and pass. `validator` made only 25 executions on the busy machine.
