# Seeds without a verdict

**Found by** a model that searched seeds: four workers never ended, and a simulated operator left a listed joiner stopped.

| seed | cause | fix |
| --- | --- | --- |
| 209351 at 8bf2f6b | `ForkingProposer` kept the 128 highest instances, and log entries sort above blocks. After 128 entries it forgot each block's instance at once, so such proposers answered each other's proposals forever, at one instant. | It keeps 128 of each kind, and ignores older ones. |
| `disk-losses` 101091 at 7ad7c68 | A former member lost its new initial key, reported `retired`, and was stopped. A roster then listed that identity, and nobody started the node. | Its operator starts it. |

A seed now also fails after 2,000,000 events at one instant, and after `--timeout` seconds of real time.

**Test.** `forking_proposer_remembers_each_instance_that_it_proposes_in`.
