# Auditing streams and crowds

**Problem.** Growing segments, shared runs, ordered merges and clients' quotas had only their authors' tests. [The audit](../test/audit/README.md) knew none of them.
A model that wrote none of them added the rules from the manual, and read the product only afterwards, to plant faults and to mend what the rules found.

## What was chosen

**A stream whose offsets are times.** Each partition gets one row a millisecond, and an engine replies with the stretches that it read. So the rule needs no placement:
the stretches must meet, and reach `progress`. Totals would hide a row lost and another counted twice. Every row is an hour late, so pruning a growing segment by range would show.

**No new rule for what a shared answer holds.** The old rules judge it as if it had run alone. The work is in the crowd: some queries differ in one field, some have 20 ms, and some hang up.

Corrupted records show that each rule can fail. A build with planted faults was caught too: the greatest progress for the least (1,037 violations), joining after a growing
segment was read (207), a later `order` column always upward (81), and both new settings lost (1,178 of `quota`, but only 1 of `laggard`).

## What it found

The first four runs each found a fault that the features' own tests had passed. None was a wrong answer.

| Rule | Fault | Mended by |
| --- | --- | --- |
| `shared` | A joiner that allowed a partial answer was timed out at its leader's deadline, after 15 ms of its own 20 | It tries again for the time left |
| `hybrid` | A leader whose run outlasted it was refused without `halves` | They are written. A query with `explain` runs alone, since its plan was lost the same way |
| `quota` | A query that a router held while it caught up had no snapshot, and so no quota. One query too many showed it | It is metered once it is planned |
| `laggard` | A move waited 3 s for a stalled target, and then listed both sound replicas offline. The writer's retry had replaced the goal on the pins that both attempts share | Each attempt keeps its own goal |

**One correction to the checker.** A query with 20 ms, whose engine failed as its payload ordered, timed out before another replica answered. `excuse` allowed that after a fault,
and now allows it after such an order. With time left it still fails.

**Left as it is.** With `-slow`, on an overloaded machine, servers' reloads filled the slow link for 9 s. That router refused 7 retries on versions that were not yet due there, and
twice missed a segment that a rewound server had lost since its version. The manual allows both. `retry` knows only of links that writers fill, and `excuse` does not count a view's age, so they failed.

## Power loss

At 00ebd16, three machines each ran a member, a router and four stubs, and a fourth ran this:

```sh
tidemark lab run --stores STORES --routers ROUTERS --servers 12 --segments 8000 --scale 0.02 --seed 9101 \
  --duration 150s --rate 600 --changes 150 --growing 6 --crowd 8 --outside-faults FILE
```

One machine lost power, and then all three did, twice, within 0.6 and 1.3 s of each other. Each time an unsynced file beside the data lost all its contents.
The 91,787 queries and 22,619 acknowledged changes had no violation. Sidecars, torn blocks and slow disks were not tried.

## New seeds

Each ran once, alone on 7 or 8 cores; the audit's with `-for 110s`. Seeds below 9300 ran on 5676bd3, and the others on bbf803e. No answer had wrong rows, and no acknowledged change was lost.

| Seed | Flags | Faults | Queries | Violations |
| --- | --- | --- | --- | --- |
| 9210, 9344 | `-analysts engine` | 90 | 148,501 | |
| 9211, 9342 | `-analysts engine -tls` | 90 | 142,210 | |
| 9311 | `-analysts engine -stores 5` | 45 | 70,765 | |
| 9321 | `-analysts engine -swaps` | 45 | 61,670 | |
| 9331 | `-analysts engine -faults 12` | 65 | 74,126 | |
| 9231; 9314 | `-analysts stubs`; with `-balancer` | 90 | 125,635 | |
| 9221 | `-swaps -slow` | 45 | 51,668 | |
| 9230 | `-balancer -tls` | 45 | 88,356 | |
| 9241, 9322 | `-restores` | 58 | 13,549 | |
| 9220 | `-analysts engine -slow` | 45 | 97,434 | 6 `excuse`; none after the correction above |
| 9313 | `-analysts engine -faults 14` | 75 | 65,274 | 2 `excuse` |
| 9323 | `-analysts engine -faults 3` | 20 | 76,671 | 5 `last_copy` |
| 9324 | `-analysts engine -slow` | 45 | 91,574 | 17 `laggard`, 3 `shared` |
| 9332 | `-balancer -swaps` | 45 | 79,568 | 23 `extra` |
| 9333 | `-analysts engine -routers 2 -gap 12ms` | 45 | 81,882 | 1 `streams` |
| 9310, 9312, 9320, 9330, 9340 | `lab bench --faults 40 --duration 100s --segments 4000 --rate 100 --changes 20` | 235 | 63,746 | |
| 9240; 9242, 9341; 9343 | The same with `--growing 12`; and `--payload 256 --rows 10 --merge`; and `--routing` | 188 | 54,419 | |

Of these five failures, only the first has a fix.

- **9323: a sidecar forgot its last copies.** After a plain kill it took its engine for another store's, and cleared its records. It does so when the engine both lacks an id and has a new stray.
  A kill during an unload and a load may leave just that, though which ids did so here is not known. Its folder had been rewound 85 s before. Five segments were listed only offline, on an external
  server, so nothing ordered them again. The sidecar leaves such ids in the engine, but `/v1/holdings` no longer has them, and a drain goes by that list.
  Reading the code gave a cause that fits. After a restart there was no earlier listing, so the strays left by the rewind all looked new, and a load that the kill cut short looked like a lost id.
  The sidecar now records the strays that it has seen. `TestAKillDuringALoadForgetsNoCopyBesideAnOldStray` failed before that. What remains is that after its folder is lost or rewound,
  a sidecar does not list the engine's other ids, so a drain does not see them.
- **9313:** two queries of a crowd timed out, and blamed a segment that a sound server had. That server was asked, and the crowd's other segment had only failed replicas. The cause is not known.
- **9324:** in the three `laggard` violations that were read, the router on the slow link used a stalled replica, on a view 5 s old. Three queries of one crowd timed out 12 ms short of their 5 s, so that mend is not complete.
- **9332:** extra copies were 8.6% of replicas, against 5%, just after a revert had put back 1,849 segments with a third replica.
- **9333:** `progress` was 1 ms below its one reply's, which errs on the safe side. The router caps it at its own clock, which it probably read before the reply was made.

## After the sidecar's fix

Each ran once, on a machine of 8 cores. The audit ran for 110 s, and the lab with the flags above.

| Build | Run | Passed | Failed |
| --- | --- | --- | --- |
| 379e688 | Audit | 9323 again; 9402, 9403 (`-faults 12`) and 9405 (`-tls`), all with `-analysts engine`; 9404 (`-restores`) | 9401 (`-analysts engine -faults 3`): a version took a growing replica offline that had kept up. Not examined |
| 379e688 | Lab | 961 to 965 | |
| f7c79d7 | Lab, under moving heat | 951, 952 | 953 to 956, with 1, 1, 5 and 37 `unexplained`. Those that were read are 429s. Not examined |

The heat runs add `--heat drift,period=20s --server-flags "--work reference,request=7ms,segment=5us --load-delay 40ms"`. At 6bd1b67, seeds 851 to 855 and 861 to 864 had all passed.
Since then the run has gained streams and crowds, and replica choice has lost some rules (f5a9463). We did not find which matters. Three of the four failures were on one machine.
