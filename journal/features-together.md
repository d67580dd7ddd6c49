# Checking features together

**Problem.** The random fault runs passed on abcc96d, and that release broke promise 3 on a slow link, showed two generations of a
table in one complete answer, and let retention open a gap in a hybrid table. The runs could not have found these.

1. **Each needs two things at once.** Links were whole or cut, never slow. Imports had 20 lines. The balancer and hybrid tables each had a run of their own.
2. **The rules compared the product with its own account.** An answer with twice the rows covers its version exactly. The model
   had the boundary's formula copied from the manual, so it agreed with every gap that the formula made.

## What was chosen

**The writer states its intent, in the placement.** A free-form table setting says that a table is only ever swapped whole, or that a
hybrid table's segments have every row of their ranges. The rules `generation` and `gap` need nothing else, so they hold for any build and any
way of staging. `gap` reads only the listed ranges and the halves that the answer names. The formula stays in `covers`, where it catches a
router that splits at another version's boundary. `gap` is not applied to the tables of `--routing`, whose random holes may allow no good boundary.

**A relay for slow links, not the gate.** The gate that cuts traffic is inside each node, so a new rule in it could not have slowed
the released binary. The cluster's owner relays each router's connections instead. A slow router is excused for staleness and for nothing else.

**Long lines, not many.** A generation is 4,400 segments with 2 KB of random `content` and `uri`. That passes every size limit that
100,000 plain segments would, while a query of the whole table stays cheap enough to send every 40 ms.

**A restore with no excuse.** In general a restore may lose changes and forgets their ids, which would leave little to demand. So the
lab holds its own writers, waits until one router has the head, and keeps faults off that router. The restored store must then equal the last
logged version. The backup is from before the run, so all of the run is rolled forward. Queries and the balancer go on. At first the restore
also waited for a large import, and began up to 15 s late, once after the traffic had ended. Now it interrupts the import, which is the better test.

**A swap that ends where it began.** Adding a fourth member and removing it again would leave the old three untouched. Keeping the new one would
mean new flags for every node. So one of the three is removed, erased and added again while a fourth stands in. No other fault of a member
runs meanwhile, because the checker's idea of a quorum has three fixed members. `test/member` has crashes during a change.

## What it found

```sh
tidemark lab bench --faults 24 --duration 70s --segments 4000 --rate 100 --changes 20 --seed 1 --binary ABCC96D
```

| Build, seed | `lag` | Longest lag | `generation` | `gap` | Other |
| --- | --- | --- | --- | --- | --- |
| abcc96d, 1 | 1,542 | 9.9 s | 516 | 154 | |
| abcc96d, 2 | 1,861 | 10.4 s | 952 | 71 | 2 `restore`, 12 `unexplained` |
| Acknowledgements and the boundary mended, imports not yet staged, 1 | 0 | 1.0 s | 280 | 0 | |
| All three mended, 2 and 3 | 0 | 0.4 s | 0 | 0 | |

In these runs the balancer had only the operator's tables. It now has the fleet's too.

- The `restore` violations were new. Routers do not keep `content` and `uri`, so a segment that is newer than the backup, and that no answering
  server holds, came back without them. The report named only its table. It now names the segment, and the rule excuses just those.
- The `unexplained` ones were a sidecar that took 8 s to reload 2,585 replicas on an overloaded machine, against a `--recovery` of 5 s.
- Promise 3 has a price that these runs show. With a 10 MB change and a link of 1 MB a second, the p99 wait for an acknowledgement is 14 to 21 s.
- The checker itself took 93 s on a 70 s run. Its reader searched the whole of a 10 MB line again for every 4 KB that arrived. It now takes 5 s.

## New seeds

Each had `--faults 40 --duration 100s` and the default `--recovery` of 5 s, on 32 cores that other work kept at a load average of 60 to 260.
Seeds 201 to 205 add `--heat drift,period=20s --server-flags "--work reference,request=10ms --load-each 1ms"`. The balancer had the fleet's tables in those and in 105.

| Seed | Violations | Cause |
| --- | --- | --- |
| 101, 102, 103, 105 | 0 | |
| 104 | 11 `unexplained` | A server was compared with its listing 0.7 s after its engine returned. The version that marked it up took another 6 s, across an election. |
| 201 | 13 `unexplained` | Refusals for overload, and nothing else. |
| 202 | 369 `unexplained` | A router with an old checkpoint replayed the log for 10.5 s, while one with no disk was ready in under a second. |
| 203 | 2,212 `unexplained`, 1 `durable` | A server stayed down for 86 s after a cut. No change was lost: its drain is in the log at the version acknowledged, and a server that is not alive shows as down whatever is declared. The checker was right that no fault excused that. |
| 204 | 3,009 `unexplained` | 1,265 are overload. After two members were killed, and a third wiped, the store took 16 s to sequence again. |
| 205 | 51 `unexplained` | An engine took 5.6 s to reload 4,864 replicas. |

No rule about the content of an answer was broken, nor `lag`.

## Why servers came back late

The first guesses were a stuck state in the roster, and the starved machine. But the roster compared the server of 203 in each of five terms, and found nothing lacking.
Its *amendment*, the version that marks a server up, is what did not commit: 5 to 7 s passed between two of them, and a new term starts over. A profile of the leader showed why.

| Fault | Evidence | Mended by |
| --- | --- | --- |
| Each change with an `if_version` decoded every later version in full | 10.9 s of the leader's 24.5 s of CPU in 20 s, and 4.9 s of that in the sequencer's one queue | Guards share one reading of each large version: 0.45 s of 9 s |
| The roster queued behind all waiting writers | In one term of 13 s, 217 writers' versions committed and none of the roster's | A lane of its own |
| A restarted router replayed any log that the store still had | 202. The log has every `content` and `uri`, and a router's checkpoint, of 0.3 MB, has none | It fetches once the replay has cost what a checkpoint would |
| The sidecar wrote and synced each record again at a reload | Read from the code, after 205; its share of the time was not measured | It skips a record that is unchanged |

Decoding without `content` and `uri` would have saved nine tenths of the guards' time here. But it saves nothing on plain segments, and the work would still be changes times versions.
Having members judge the length of a replay would save the first 4 MiB, but needs a new message.

A change of replicas alone still carries each segment's `content` and `uri`, twice with its undo record. So an amendment of 3,000 of these long lines is 6 MB, and packing them is now the leader's largest cost.

## The heat run

The first command asked for what no build could do. At `--load-each 1ms` a stub needs over 5 s for the 5,600 replicas that some held, and the limit is 5 s. At 50 µs a segment, the
operator's 25 scans a second of 4,400 segments took 5.5 of the stubs' 32 workers. This one was chosen from two runs without faults, in which requests of 5 and 10 ms led to 154 and 567 copies for heat:

```sh
tidemark lab bench --faults 40 --duration 100s --segments 4000 --rate 100 --changes 20 --heat drift,period=20s \
  --server-flags "--work reference,request=7ms,segment=5us --load-delay 40ms" --seed N
```

Those copies are now counted by the ids of the balancer's changes. Counting replicas beyond the target took in moves, and gave 1,545 on stubs that take no time.

These are all the runs after the first three mends. The machine's load average was 100 to 160, and every one failed.

| Command, seed | `unexplained` | Of those, not overload | Copies for heat |
| --- | --- | --- | --- |
| Heat, 202, twice | 243; 120 | 60; 0 | 354; 426 |
| Heat, 203, twice | 348; 34 | 55; 0 | 61; 70 |
| Plain, 104, twice | 8; 1 | 8; 0 | 189; 198 |
| The first heat command, 205 | 502 | 163 | 24 |
| Heat, 201, with the fourth mend | 18 | 0 | 222 |
| Heat, 204, likewise | 18 | 5 | 72 |

Whenever a server refused a request in the second run of 202, its threads had waited for a CPU 4 to 14 times as long as they ran (`/proc/PID/task/*/schedstat`).
Of the rest, those in 202 and 104 follow a store that took 7 s to start. In 204 a sidecar that had lost its folder took at least 8.6 s to reload 3,520 replicas.
It loads 16 at a time, and each 16 wait for a commit of their records. So these runs cannot judge the limit of 5 s, which needs a quiet machine.

## Seeds 301 to 310, on quiet machines

Five of nine runs failed, and a tenth did not start.

| Failure | Cause | Mended by |
| --- | --- | --- |
| Retention dropped a day that the history lacked (302) | A revert took the day from the history 7 ms before the drop. `if_version` guards only what a change names | The store makes the balancer's test again on the head. A kept draft's boundary check had the same hole |
| 39 segments were missing 5.2 s after a sidecar restarted on an old folder (301) | It had reloaded about 1,000 of 2,666 replicas when their other copy was lost too. The restore before it played no part | Shared syncs, below |
| 429 on the large table (302, 306, 309, 310) | Each flagged burst came while an engine was paused, or as a server woke to a backlog. That is from the faults' times: a refusal does not name the full server. The checker let no server's fault explain a 429 | It is explained if a matching segment has only troubled replicas |
| A router's port was taken | That machine gave outgoing connections ports below 32768 | Each port stays bound for the life of the cluster |

The store does not refuse every change that leaves a period in neither half. A writer that drops a segment, or reverts its push, means to be rid of the rows.

Two refusals on `trips003` in 309 came with two servers out and a third just back. That history was not kept, so it is not known whether the new rule explains them.
Two more runs of 306 had no violation. One had 12 refusals while three servers were faulted, and no engine paused; which server was full is not known.
The other had none, though two stubs with no fault turned away 9 requests for the hot table, which other replicas took.

The disk of 301 was not measured. But bbolt's `Batch` closes a group after a fixed delay, and loads that end one by one then keep each other out of step, with a sync each.
Seconds to reload 2,666 strays into the lab's engine, 16 at a time, in two runs on a busy machine:

| | As the disk was | With 20 ms added to each commit | Commits, with the 20 ms |
| --- | --- | --- | --- |
| `Batch` | 1.5; 1.6 | 53; 57 | 2,337; 2,565 |
| A group takes edits until its transaction begins | 1.7; 1.6 | 7.5; 7.5 | 336; 336 |
| And a stray waits for its record without holding a turn | 1.9; 1.7 | 1.5; 1.1 | 62; 45 |

The last step alone, on `Batch`, was slower: 3.5 to 4.9 s against 2.2 to 3.0, on one thread. Confirming a stray before its record is on disk would be simpler, but a crash could then leave a last copy that nothing vouches for.

## A sidecar that vouched for a dead engine

At 4f7d2b7, nine of ten new seeds passed on quiet 8-core machines. Plain seed 401 broke `last_copy` three times. A `rewind` had destroyed the
only copies, which excuses the loss, but 62 ms after that fault ended the sidecar still listed them from its own records: it had not yet
heard from the engine. So the loss seemed to come later. The checker was left as it is. A sidecar whose engine is down now answers 503,
since a restore's report and a drain go by the same list.

## The last runs

Each on a quiet machine of 8 cores, once. None had a wrong answer or a lost change.

| Build | Passed | Failed |
| --- | --- | --- |
| 9b15ab5, lab | 501 to 507, 509 | 508: a server was probably still reloading 8 s after a wipe. 510: a server was listed up 5.2 to 5.8 s after a cut, while writers waited for a slow router |
| 9b15ab5, audit | 7 of 9 | A held piece that nobody took, and a 400 with the wrong words, both since fixed. The audit does not know the 409 for a hybrid boundary |
| 1d1c672, lab | 603 to 606, 608 | 601: `no_online_replica`, 10 times. 602: `server_failed`, once. 607, 609 and 610, under moving heat: 18 refusals for overload |
| 1d1c672, audit | 8 of 9 | 42114: the router on the slow link refused 6 queries as `not_ready`, with no fault of its own. See [Acknowledging](acknowledging.md) |

The short combined run in `test/lab` failed once in the whole suite, at 9b15ab5. All members had been killed, and one was paused as it started. That one then had a leader but was
still catching up two minutes later. Its logs were lost. See [the search for it](safe-return.md#a-member-that-stayed-catching-up).

## Why those runs failed

Their recordings were gone, and 601, 602 and 510 passed when run again. So causes were sought in passing runs too, by
reading from the log how long after each fault's end a server was up, and had its replicas online. The limit is 5 s.

| Found | Evidence | Mended by |
| --- | --- | --- |
| A sidecar reloaded about 500 replicas a second | 3.9 s for 1,931 and for 2,295, in runs that passed, and servers hold up to 5,000. Each replica took up to four requests or a sync. A starved run whose sidecar was late for 2,283 gave 602's very words, `server_failed` | Up to 16 segments a call, while many wait and a call takes under 200 ms |
| A server looked only every 3 s for a sequencer that its flags leave out | In 709 the stand-in of a swap led, and a restarted server was marked down. It would never have left one such member for another | It dials when it is told of one |
| A sidecar waited up to 1 s for its turn to dial after its engine returned | 1.2 s from engine to comparison, in 709 | It dials at once |
| An amendment of 2,500 long lines took 0.4 s to build, and news of other servers waits behind it | Two fifths of that looked for digits, a byte at a time | A table look-up, with the same bytes: 0.3 s |
| After a restore, every router waited 5 s for the one on the slow link | 508, run again: 109 `not_ready`. That router was the first to be given the checkpoint, which took others 4 ms | The wait is 0.5 s, and 5 µs a segment |
| A change was refused, and then committed | Heat seed 610, below | A refusal stops earlier attempts |
| The checker could not see replicas that the balancer added around a restore | Read from the code. It excuses those while they load, but learns of them from the log | It compares the two sides of the restore |

"A server that had no fault" is also what the checker says of one that is over 5 s late. So the slow reload is the likeliest cause of 508, 601 and 602,
and the checker's blind spot is another for 601. For 510 it may be the late dial or the amendments. None of that is proved.

A fixed batch would have been simpler. But a real engine may take seconds for a segment, a batch is confirmed as a whole, and a writer's load waits behind it.

**Refused, and then committed.** A writer gave up on a paused member, and another member refused its second attempt. The first member woke
20 ms later and passed on the first attempt. Meanwhile another writer had made the head suit it.

| Option | Verdict |
| --- | --- |
| The client reports "unknown" for any refusal after a lost attempt | After an outage, writers would never learn that a change is wrong. |
| The sequencer refuses the attempts that it has in hand | The first guess. But this one was still in a socket. |
| A refusal uses up the `id` | The manual says that it does not. |
| The sequencer remembers refused requests | An election forgets them, and pauses cause elections. |
| **The client numbers its attempts, and refusing a later one commits an empty version that names the request** | Any leader finds it, as it finds an `id`. The number is in `X-Request-Id`, which older members already pass on. |

A writer that uses plain HTTP has this protection only if it numbers its attempts too.

### New seeds, and what is left

Each ran once, without heat, on a machine of 8 cores that had no other work but the reading of earlier logs.

| Build | Passed | Failed |
| --- | --- | --- |
| Before these mends | 510, 601, 602, 701 to 708 | 508, as above |
| With the first of them | 709, 712 to 716 | 711, below. 710 filled the disk with earlier runs' folders, and was run again |
| With all | 717 to 720, 722 | |
| 8259897 | 710, 721, 723 to 727 | |

With no member out, a sidecar had its replicas back 1.1 to 3.9 s after its fault in six runs before, for up to 2,295 of them. In thirteen runs after it took 0.6 to 2.7 s, for up to 3,876.

**A pause of every member looked like a cut.** In 711 all three were paused for 2 s. A router on a slow link then held its queries until it had
caught up, 7 s later, and refused 289. Writers had waited for it throughout, so the hold was needless, but the router cannot know that.
Members could say for how long they have counted it. A majority's word would not be enough as things are: a member leaves out a router that last said it hears
the leader, and after a pause that report is old. Every member's word would be, but the source's is stuck behind the backlog.
So one member now [gathers all their words](acknowledging.md#a-cut-heals-or-a-router-is-stuck), on what each has acknowledged.

**The thinnest margin is now the size of amendments.** In 719 a wiped stub with 4,295 replicas was up after 3.5 s. Two amendments of 7 MB
came first, one to list them offline and one online. A change of replicas that left out `content` and `uri` would end that, and needs a new format.
