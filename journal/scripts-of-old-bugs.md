# The scripts of old bugs, on 0.7

**Problem.** Testers, which are models, left a script for each of 197 bugs of 0.5. At 0.6, 194 passed. This release changed many of the interfaces that they use, and nobody had run them since.

**Result.** **No loss or wrong answer has come back.** On c1d96494, 74 scripts pass as they are, 120 pass once adapted, and 3 failed once on a starved machine and pass when run again. For one of those three no cause was found.
One safe refusal [had become more common](#a-slow-query-fills-its-own-server).

| Class | Scripts | Pass as they are | Did not set up | Reported their bug |
| --- | --- | --- | --- | --- |
| Lost data | 30 | 16 | 13 | 1 |
| Wrong answers | 83 | 30 | 51 | 2 |
| The rest | 84 | 28 | 54 | 2 |

## Why 123 did not pass

Each is counted under one cause, though some met several. A model adapted copies of them, and nobody has reviewed those.

| Cause | Scripts | What the copy does |
| --- | --- | --- |
| `--settle` is gone | 66 | Leaves it out. Those with a watcher or a stream needed the next two rows too. |
| A watcher publishes no plain folder | 6 | Writes a manifest after each job, or gives `--append-only`. Three of these reported their bug, since they waited for a table to change. |
| A stream needs an id | 3 | Gives each file a new one. |
| An engine must keep `store_identity` and check `deadline_ms` | 17 | Its engine does both. |
| `handover=time` and `cover` are gone | 17 | Takes the same steps with a handover by segments or a swap. Two make their table with 0.6, then upgrade, convert and revert. |
| A prune needs a line that says `whole` | 6 | Sends it. |
| 0.4 cannot run beside this build | 3 | Uses 0.6. |
| A commit by `put` needs `if_version` | 1 | Gives it, and sends the second commit with and without. |
| It followed the manual of 0.5 | 1 | Recovers the longest log. It reported its bug at 0.6 too. |
| A starved machine | 3 | See [below](#a-starved-machine). |

The refusals of `--settle`, `handover=time`, `cover`, `--history-whole-before`, a prune with no `whole` and a member of 0.4 were read. Each says what to do.

To see that the copies can still fail, 16 were run on 0.5: 15 with a changed engine, and the commit by `put`. All show their bug there, one only after it was made to judge each of its six tries and not just the first.
The other copies were not checked that way, and most use commands that 0.5 lacks.

## A pass can be empty

Six of the 74 passed only because their trigger no longer does anything. Four watch a plain folder, which now never changes. Two have a join by time or its flag refused, and take a refusal for a right answer.
Five were adapted too, and pass. Three of those now also require that the job's end is published. The sixth needs a Pinot import to join two tables, which none does now.

So after an interface goes, read the scripts that still pass as well as those that break. A check that accepts any refusal should also require one answer.

## A slow query fills its own server

One script sends a query with `allow_partial` that is 20 times slower than its kind, and cannot end within its timeout. Its server has one worker and nothing else to do.
It should get the pieces that have arrived. It often gets 429, since its own pieces fill the server.

| Build | Partial answers in 40 tries | 429s |
| --- | --- | --- |
| 0.6 | 17 | 23 |
| This one | 2 | 38 |
| This one, with no [piece of double the size](cutting-in-vain.md) | 22 | 18 |

By the engine's record, the double piece runs first, for about half a second. The requests behind it have then waited long enough for the server to refuse the next.
With a timeout of a minute, all tries on both builds were complete. With `--max-wait 30s` the script passes, so the old bug, which threw replies away, has not come back.

It has since been [mended](bugs/a-query-filled-its-own-server.md).

**A wrong guess.** One run said that the engine had answered 125 segments and the answer had none, which is the old bug's sign. The script's engine notes a piece after it replies, so the last piece of the query before can be counted.
Later runs showed such pieces on both builds. That this explains the one run is inferred.

## A starved machine

The scripts had six cores of a machine whose load average was between 100 and 300.

| Script | Failure | Cause |
| --- | --- | --- |
| A flood of explained queries | `/readyz` failed in 13 of 128 probes | Too little CPU. On one core beside six busy loops, 0.6 failed so in both of two runs, and this build in neither. Each router ran for 6 s, and waited about 70 s for a core. |
| The drop and revert of 2.2 million segments | It did not set up | Probably its own limit of 150 s for a reply. The revert took 73 s in a run that passed, and a run that was starved on purpose met that limit. |
| The chart's recovery | It did not set up | Not found. It then passed 18 times, once starved on purpose. |

Two adapted copies also ran out of time once, and then passed beside 0.6, in nearly the same time as it.

The runner keeps only a script's last line, which is why two of those causes are uncertain. Keep the whole output of a run that fails.
