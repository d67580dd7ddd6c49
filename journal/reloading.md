# Reloading an empty server

**Problem.** A wiped server takes too long over 12,000 small replicas, so
`lab bench --scale 0.02 --routers 4 --rate 300 --changes 300 --faults 30 --duration 60s --seed 7` fails. The checker gives a server 5 s to recover, and then excuses no missing segment that it lists.

**This is still open.** Two changes were built, and neither is in the product, since the run does not pass with them.

- **Sole replicas first.** Four times a second, the sequencer seeks the repairs whose segment no other server has online, and orders them again with more urgency. Sorting once is not enough, since other servers stop meanwhile.
- **Larger batches in the sidecar.** The slow servers were sidecars that had lost their folder, so each replica needed a spare copy and four listings. The sidecar counted those waits as the engine's time,
  which shrinks its batches just when they should be large. The trial timed the engine alone, and let a batch grow to 256.

**The host was busy** with other work, on 32 cores. No answer was wrong in any run.

| Build | Load average | Unexplained misses | The first wiped sidecar had reloaded |
| --- | --- | --- | --- |
| Neither | Not noted; about 60 before it | 108 | Not noted |
| Sole replicas first | 280 | 70 | 4,456 of 11,414 after 32 s |
| Both | 224 to 308 | 521, in a run where a swap of members took a minute | 7,876 of 12,685 after 31 s |
| Both | 171 | 3 | All, by 38 s |
| Both, and hurrying once the other server is late | 209 | 49 | All, by 34 s |
| The same | 165 | 250 | Not noted |

I guessed that the order alone would do. It cannot: in this schedule other servers stop 3, 7 and 13 s after the wiped one returns. A segment that had two other replicas then has none, and
queries miss it before any load could end. Only a whole reload within 5 s is sure to pass. No run was made on a quiet host.

## On a quiet machine

At 19ee6d1f, which has none of the changes tried here, `tidemark lab bench --scale 0.02 --routers 4 --rate 300 --changes 300 --faults 30 --duration 60s` ran with seeds 23998, 22015 and 28827.
Each had about 20,000 answers. The last two had no violation. The first had five unexplained misses, of which the one that I read was a segment with no online replica, on a server with no fault. It was not traced.
