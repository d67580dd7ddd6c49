# Losing a zone

**Problem.** A zone takes a member, a third of the routers and a third of the servers at once. In model-run fault tests, changes then waited 4.8 s if it was killed, and 9 s if it fell silent.
The targets are 3 s, and a p99 in the other zones that stays within twice the calm one in every second.

## Where writers' time went

| Wait | Length | Outcome |
| --- | --- | --- |
| The election | 0.7 to 1.9 s | Kept |
| A silent router | 1.7 s, beside the election | Kept: promise 3 needs it |
| A load on one of the zone's servers, until that is lost | 4 s, and only from the election on, even if its link had closed | Now 2 s from its last beat, or 1.25 s from the election if its link has closed |
| The Go client, on a silent member | 3 s. A change that had waited 3 s elsewhere came round to that member with twice the patience, which made 9 s | Now 1.5 s, and then calls avoid that member for 10 s |

| Option | Outcome |
| --- | --- |
| Mark servers down sooner | Not built. A false verdict takes replicas from every router, and witnesses need the time. |
| Carry servers' allowances over an election | Not built. It leaves 4 s, and the store's own fault could then look like the servers'. |
| **Go on without a quiet server, and conclude nothing of it** | Chosen. Its replica is listed offline until it reports, as after the confirm timeout. A change that would be refused that way waits as before. |
| Less patience in the client | Not built. Every slow change would be sent more often, and each repeat can meet the silent member. |
| **Ask a late member for `/healthz`** | Chosen. Calls that wait together share the probe, and one that ends within half a second sends none. |

A move into the lost zone still waits for it to return, or gets 503, since nothing else would be that move. The drills count those apart: 46 to 92 of about 1,700 changes.
A change of over 256 segments, or a staged one, still waits until the servers are lost.

**Wrong guesses.** The lab's writers had a patience of 1 s, which would have hidden the client's share, so these drills use the default.
The first drills also kept the workload's maintenance. With seed 4102, both builds then had 115 incomplete answers. Those that were read had no online replica, just after a server in a second zone was declared down. The drills now take none down.

## Results

`lab bench --scale 0.02 --routers 6 --rate 600 --changes 60 --server-flags "--work reference" --drill NAME,NAME... --seed N`. Rows marked *large* had `--scale 0.05 --rate 1500`.
**The host was overloaded** by other work, on 32 cores, so a calm p99 was 17 to 881 ms where a quiet host has about 2. **Bold** is a miss. No answer was wrong.

Each cell has the longest change in seconds, and then the calm and the worst second's p99 in the other zones, in ms.

| Seed | Load average | `zone-killed` | `zone-silent` | `zone-killed-local` | `zone-silent-local` |
| --- | --- | --- | --- | --- | --- |
| 4102, large, before | 175 | **5.1**; 76 to **154** | **10.5**; 199 to 199 | **5.6**; 208 to 279; **115 incomplete** | **12.5**; 131 to 171 |
| 4102, large | 202 | 2.3; 73 to 93 | 1.9; 22 to **47** | 2.3; 29 to **179**; **115 incomplete** | 1.7; 31 to **153** |
| 5110, large | 172 | **3.1**; 881 to **2,591**; **4 incomplete** | 1.9; 742 to 610 | 2.3; 240 to **534**; **1 incomplete** | 2.0; 78 to **210** |
| 6220 | 295 | 2.3; 38 to **109** | 1.6; 39 to 38 | 2.5; 52 to 57 | 1.7; 63 to **5,009**; **224 incomplete** |
| 7330 | 258 | 2.3; 23 to 30 | **3.7**; 20 to 34 | 2.0; 26 to **79** | **4.9**; 34 to 57 |
| 8440 | 371 | 2.4; 25 to **51** | 2.5; 23 to 30 | 2.3; 29 to 58 | 1.8; 47 to **5,005**; **59 incomplete** |
| 9110 | 306 | 2.1; 23 to **52** | 2.5; 17 to 27 | 2.2; 26 to **82** | 1.9; 34 to **147** |
| 9220 | 300 | 2.1; 35 to 41 | 1.8; 30 to 53 | 2.0; 25 to 38 | 2.1; 21 to **106** |

The changes to the roster and the client were run only together. Only the last two seeds have the two fixes that follow.

- **7330:** both times the store had stalled 1.6 to 1.9 s before the fault, with etcd's reads timing out. In the second, some adds sent after the fault took over 3 s too.
  A likely cause, not proved, was that a call which had run out of patience once gave the silent member twice as long. It no longer does.
- **6220 and 8440:** the workload's moves had put every online replica of some segments in the lost zone, so their queries timed out or were refused. A zoned fleet's moves now stay within a zone.
  In 8440 the checker also found one segment that timed out although its third replica was sound. That was not traced. In 6220 it found 16 other violations. Those that it listed were 429s, 9 s after the zone returned.
- **5110:** the host could not carry that load. Queries got 429, some of them before any fault, and the checker counted 12 violations.
- **The p99 target is not shown to be met.** The worst second often came late in the loss, which points to the host's noise. That noise would also hide a real cost of some milliseconds, such as a hedge.
  But in both of the last two runs of `zone-silent-local` it was the fourth second, which may be no accident. Nothing in the router was changed.

The longest change under hung loads, in seconds:

| Seed | Load average | `loads-hang` | `loads-hang-zone` | `loads-hang-strict` | `loads-hang-single` |
| --- | --- | --- | --- | --- | --- |
| 5210, large | 172 | **1.32**; **10 refused** | 0.71; **12 refused** | 0.68; **196 refused** | **3.17** |
| 6320 | 705 | 0.73 | 0.76 | 0.66 | 0.69 |
| 7430 | 422 | 0.68 | 0.67 | 0.84 | **2.02** |
| 8540 | 360 | 0.87 | 0.85 | 0.66 | **1.14** |

- **5210:** the median query of the first drill took 187 ms, and the listed refusals of the first two were 429s. The strict drill ran after them, on partitions that they had split, so it now goes first.
  An only replica was then compared with the table's last load, times up to 20 for its rows, which can excuse any hang on a busy host. It is now compared with the quickest recent one.
  Before any of these changes, that drill had passed once (seed 4102).
- **7430:** of the 50 changes over 1 s, 24 were drops, which load nothing, so the store itself had stalled. A few adds ended only with the hang, and were not traced. The scaling by rows may still be the cause.
- **8540:** no change took over 1 s from its first attempt. The figure counts from when it was due.

The drills of [liveness](liveness.md), again:

| Seed | Load average | `servers-lose-store`: refused | `servers-lose-leader`: refused | `all-silent`: all down after |
| --- | --- | --- | --- | --- |
| 5310 | 371 | 0 | 0 | 4.3 s |
| 6420 | 680 | **6** | **8** | 4.1 s |
| 7530 | 453 | 0 | 0 | 4.4 s |

The refusals were not traced, since that run's history was not kept. The checker found a fault to explain each. At that load a witness may have missed its 1 s, so that a server was marked down.

## Limits of the roster that stay

| Limit | Why it was left |
| --- | --- |
| A twin takes a paused server's name, under a running store or a returning one | A pause cannot be told from a hang, and the replacement of a hung server must get its name. [One fix was undone](bugs/refused-twin-takes-a-running-servers-name.md) for that. To hand the name back later would let a machine that was replaced on purpose evict its successor. |
| A data server waits for an added member to stand in | A race between the probes of given and added members was written, and dropped. It is aimed at silent members, which the test has, but a member that has lost its quorum [answers probes for seconds](bugs/stand-in-comes-after-the-deadline.md). The whole fix is a link to every added member. But two links to one member end each other, so a given URL that is another name for it would keep breaking the session. Members would first have to name themselves in the handshake. |
| A slow router reads a replica that has gone offline for lag | Its version lists that replica as online, and the answer's `progress` is true. The router hears only the replica that it asks, so it cannot tell a laggard from an idle stream. Any word from the store would cross the same slow link. |
| Three members lose power during a seat's second replacement | The new, empty machine [looks like the one that was replaced before](bugs/replacement-rule-stops-sound-restarts.md), and to count that one can lose acknowledged changes. It would take a record of every replaced address, outside the log that is being compared, to save a wait that needs two replacements and a loss of power. |
