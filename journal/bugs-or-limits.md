# Which known issues are bugs

**Problem.** The page of known issues had 57 rows and 2,400 words. Half had no test, and stated costs stood beside real bugs, so a reader could not tell which mattered.

**The rule.** A bug breaks a promise or a target, and gets a test that is expected to fail. A stated cost, a writer's own order, or a rare, safe refusal with a remedy is a limit, stated beside its feature.
What no test can show is listed apart. A model sorted 18 of the rows with no test, and all 29 with one.

| Outcome | Rows |
| --- | --- |
| Fixed | [A `sync` beside a watcher](bugs/sync-loses-every-race-to-a-watcher.md); [a cold server beside a hung one](bugs/cold-server-leaves-a-scan-to-a-hung-one.md#with-no-word-from-the-store) |
| Had been fixed, and was still listed | A guarded add on either side of a prune |
| Got a test | [A far router's one-way cut](bugs/far-router-is-held-through-a-one-way-cut.md); [the memory of jobs beside a large drop](bugs/large-drop-and-revert-pass-a-members-memory.md); slow queries after a trouble |
| Limits that had no test | Planning a strict partition; the p99 as a zone is lost; switching off a last replica; the last server's 429s; an engine's first measuring; 0.5's segment of another time; a slow tenant's half; an inherited replica's 409 |
| Limits whose tests stay | Listings of over 11 s; an engine that checks unloads late; three of the ledger's coarse rules; a table with no ranges beside a compactor; a floor with no hash; a whole double beside text; a second replacement after an earlier release's |

An import whose base has left the log is refused safely, and says what to do. It stays a bug, since any long backfill of a table with retention meets it.
An `id` with no `base` was first sorted as a limit. A second model put it back: it is not rare, since every such writer passes its tests and then fails for good.

**What surprised us.** Both rows that were known only from reading were real. The `sync` that had failed once failed five times in ten, once files came quickly.

**Tried again,** on three cores at a low priority, with a load average of 100 to 220.

| Run | Result |
| --- | --- |
| Seeded troubles 20,000 to 21,999, in simulation | Two failed, at 2.1 and 2.15 times the usual p99. None missed a query. Story 20783, once at 60 times, passes. |
| The drill `stalls`, seeds 55001 to 55003 | 2, 16 and 0 unexplained 429s. Starved servers may really be full, so this shows no more than before. |
| The random run of seed 52093, for the slow router after a restore | Stopped: its faults ran minutes late. |

The drills of a killed zone and of slow disks need more cores, and were not run again.
