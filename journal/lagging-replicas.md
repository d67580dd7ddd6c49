# Lagging replicas

## The problem

Each replica of a growing segment reads the stream by itself. With one consumer stalled, one version answered 1,000 rows and
1,500 by turns, both complete and fresh. A replica that falls behind must take no queries, and the log must not carry progress,
which changes for every replica several times a second.

## Where the decision is made

| Design | Why not, or why |
| --- | --- |
| Routers compare the progress in replies | A router learns only from replicas that it asks, each would decide alone, and the last-copy rule could not use it. Not built. |
| A fourth standing, "lagging", in the placement | A new format for every follower, and routers would treat it as offline anyway. Not built. |
| **A laggard is listed as awaited** | It already means "offline until the roster says otherwise". A new sequencer orders every awaited replica again, so it has nothing to take over. |

The price is that a server with a laggard is compared in full at each new session, as is any with an awaited replica.

## Three things that a plain comparison gets wrong

Each was foreseen. Putting the plain version back makes the named test in the roster's simulation fail.

| Plain version | What goes wrong | Instead | Test |
| --- | --- | --- | --- |
| Offline past `max_lag`, online within it | A replica near the limit writes a version at each crossing. | It returns at half. | `TestLaggardGoesOfflineAndReturnsInOneVersionEach` |
| The furthest among those that have reported | After an election the laggard may report first. It is then the furthest, and goes online. | Nothing goes online until each running replica is heard, or has had 2 s. A server between sessions counts as running. | `TestANewSequencerWaitsToHearTheFurthestReplica` |
| A stand-in must be level with the other now | Both advance and report at different moments. One that is always a little behind never takes over. | A change fixes its goal as it begins. An unload uses the progress at its last asking. | `TestAMoveWaitsUntilTheNewReplicaIsAsFarAlong` |

A dead server's replicas stay listed online, as sealed ones do, so a death is still one small version. They are weighed when it
returns, before it is marked up.

## The last-copy rule

Package `ops` judges a change from the placement alone, and progress is not there. Passing it in would refuse a healthy change
whenever the replica to be given up had reported last. So a change that gives up a growing replica orders a load on those that stay,
and a load of a growing replica counts only once it has reached the goal. The wait, the 503 and its reason are those of any load.

This costs a change the wait for a report. With a stalled consumer among its servers it waits out its time, as with a server that loads slowly.

A new segment on which no replica reports progress goes online after 2 s: all are at 0, so each is the furthest. Refusing it would
also refuse an engine that gives no progress until its consumer has started.

## Where it met older features

The first version was wrong in six places. Each was found by reading, and then shown by a test.

| Case | What went wrong | Instead |
| --- | --- | --- |
| A `drop` and an `add` in one change, or an import | Only `replace` had a successor. With a consumer 2 s behind, a complete answer lost 2 s of rows. | Any growing segment that a change ends has its partition's new ones as successors. |
| A switch of generations | It ordered no loads, so nothing was compared. | It orders loads for the staged successors alone, and needs one for each. It still edits no segment. |
| A required zone or tier | Lag took the only replica that routers could ask offline, since one elsewhere kept up. | The last resort is chosen among the replicas that the same routers may ask. |
| A commit under a required zone | If only a server outside the zone confirmed in time, the successor was online only there. | A `replace` gets 503 if late loads leave a new segment no replica that its routers may ask. |
| `strict_groups` | Lag took offline the replica on the only server with the whole partition, and queries got `split_partition`. | A last resort is also chosen for the partition. Each server that would have all of it ranks as its worst growing replica. Choosing for each segment alone could keep two segments on two servers. Only a laggard's partition is scanned. |
| A change that sets `max_lag` | Its loads were judged by the old value, so a laggard was online for one version. | A load carries the settings that its change leaves. |

The flights example requires a zone, and once had three queries refused as `incomplete` during its stall, on a very busy machine. We could not
examine that run. Stalling the zone's other server too, as a starved consumer would be, left 1,602 queries unanswered with the zone ignored, and none with it counted.

## A laggard behind repairs

In `tidemark lab bench --seed 6 --faults 20 --duration 90s`, with three runs on 8 cores, 10 answers had a progress up to 7.3 s old. The limit was 7 s, with `max_lag` at 3 s.

| Time | Event |
| --- | --- |
| 30.3 s | A consumer stalls. |
| 33.8 s | A wiped server returns, and lacks 7,857 replicas. |
| 34.3 s | The last small version before the laggard's is built. Routers have it within a second. |
| 35.2 s | The version that takes the laggard's replicas offline is built. With the wiped server's, it has 4,091 segments. |
| 37.5 s | Routers first answer from it. |

So an amendment that takes a laggard offline now carries no repairs. They follow once it has committed. A server's death still shares it.

**Seed 6 can still fail, for a second reason, which is open.** It was then run twice, beside seed 5, on 8 cores. One run passed, as did seed 5. The other had 5 answers
7.6 to 7.9 s old. There a laggard was rightly online as the last resort, since the server that kept up was declared down. That was declared up at 39.95 s,
and the laggard went offline 177 ms later, in a later version. The rule objects to the answers in between. To close the gap, the change that declares
a server up should wait for its rivals to be weighed, or take them offline itself.

A laggard can still wait for one full amendment that is already under way. A lower `amendLimit` would shorten that, and was not measured.

## Cost

A report has all of a server's growing ids, and replaces the last. Sending only what changed would save nothing, since all of it
changes. It is decoded outside the roster's lock, and swapped in. Each tick of 250 ms then weighs every growing segment. Sealed ones cost nothing.

The first version weighed them all in one hold of the lock, which every change needs: 4.2 ms for 10,000. It now lets go every 256.

These figures are for 10,000 segments with 3 replicas each. They were taken on a machine with a load of 40 to 90 on 32 cores, so they are rough.

| What | Figure | Command |
| --- | --- | --- |
| Weighing, each tick | 4 to 10 ms | `go test ./internal/store/servers/roster -run - -bench 'Growing\|Progress'` |
| Decoding one report from each server | 1.4 to 2.7 ms, 91 KB | the same |
| One of three engines stalls, until all its replicas are offline | 10.7 to 11.0 s, with `max_lag` at 10 s | `go test ./test/engine -run - -bench Growing -benchtime 1x` |
| It catches up, until all are online | 0.75 to 1.3 s | the same |
| Versions for both | 6 | the same |
| Adding the segments, in ten changes | 5.9 to 6.8 s | the same |

## The sidecar

Progress comes in the engine's listing, so the sidecar lists up to five times a second, but only while it holds a growing replica, and
within a tenth of the engine's time as before. An engine with very many ids may so report only every 5 s, and needs a `max_lag` well above that.
A `progress` that cannot be read is logged and counts as none. Failing the listing would take the server's sealed segments down too.
