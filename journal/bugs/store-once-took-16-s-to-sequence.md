# A store once took 16 s to sequence after three faults

**Not reproduced.**

**Found by** the lab, in [one run](../features-together.md#new-seeds) at a load average of 60 to 260. Two members had been killed, and a third wiped. No answer was wrong.

**What was tried.** Separate processes, with 4,000 segments that have long URIs and a writer of up to 20 changes a second. Two members were killed, and up to 2 s later a third was wiped.
The leader was each of the three in turn. All were started again together. The machine had 32 cores, and a load average of 130 to 200.

| From the start of the three | Runs | First change acknowledged | Every member ready |
| --- | --- | --- | --- |
| Five members | 10 | 0.5 to 1.2 s | 0.8 to 1.3 s |
| Three members | 10 | 0.9 to 1.0 s | 0.9 to 1.1 s |

The lab's fleet is larger, and its run also had a balancer and overloaded servers. That series led to fixes in the sequencer's queue, where one amendment had waited 13 s. Whether they removed this cause is not known.
