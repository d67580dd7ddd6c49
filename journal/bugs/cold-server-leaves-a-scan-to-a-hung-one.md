# A cold server left a scan to a hung one

**Found by** an independent, model-run tester of SQL, who restarted all servers and paused one for 20 s.

**How it showed.** Statements waited for the whole pause. With a longer one they were refused after a minute, though every segment had a sound replica.

**Cause.** A server that has yet to decode a column says that it lacks the segments, so the router does not ask it again. A plain query would then begin again on the version that marks the hung server down.
A part is bound to its statement's version, and cannot.

**Fix.** A scan that has waited for a second is sent again, without any servers that have been marked down since its version. The cold server then answers, by the scan or in SQL.

**Test.** `TestAScanThatColdServersLeftToAHungOneIsAnswered`. Without the fix it failed in one run of two.

## With no word from the store

That fix left a wait of about 4 s. With the store down, a test then showed the statement refused at its timeout, after a minute.

**Second fix.** The scan also leaves out any server that the gateway's own router has rested since the scan began. If it then lacks a segment, DuckDB's way asks every replica, so a pause of the only one costs no answer.

| Rule | Outcome |
| --- | --- |
| Leave any scan of over a second to DuckDB, or race it with a second send | Not built. Under overload every scan is slow, and either would multiply the work. |
| Leave out each server that the router doubts | Not run. A doubt lasts until that server replies, so one that nobody asks again would restart every slow scan. |
| Leave out those that have rested since the scan began | Mostly answered in 1.03 s. But one run waited for the store's word, and one with no store for nearly a minute. |
| **The same, and a hung query that is bound to its version rests the servers that it awaits** | Answered in 1.0 to 1.3 s in 16 runs of 16, half of them with the store down. |

We had assumed that a silent server always rests. It does not if its request was hedged first, since a request that has been spread is no longer watched. Queries that can begin again by themselves are left as they were.

**Tests.** The test above now also runs with the store down. `TestTheCallerOfAHungRetryCanLearnWhichServerItWaitsFor` shows the missing rest in simulated time.
With a segment's only replica paused for 3 s, four runs of four were answered as it woke. That test raced the router's own timeouts, so it was not kept.

**Cost.** A scan of over a second begins again, once for each server that falls silent while it runs, even if it was not waiting for that one.

## A second tester

A model that had written none of this ran real processes on three busy cores. It slowed the servers by stopping them for most of each 64 ms, and paused one, or about half, for 0.2 to 2.5 s at a time.
With one server or four, and with the store paused too, 179 answers of 179 had the right count and sum. No statement beside such pauses took over 9 s.

A build that logged each new beginning then ran beside servers that all stalled at once. One beginning in 41 left out no further server: the names were looked up again after the scan had stopped, and that server had replied.
So only the timeout bounded them. The scan now leaves out the servers that it was stopped for. No test shows that race.

Where every server is starved, a scan leaves them out one by one, and ends DuckDB's way. With two clients, that build refused 6 statements of 14 as `overloaded`, and the final one none of 31. The one before these fixes refused 48 of 59. Each ran once.

## A second was too short

Two of the gateway's tests then failed together, in a whole run of the suite at a load average near 300. One scan was sent twice and its decline was forgotten, and another went to DuckDB.
Both are what this rule does if a sound server stalls for a second. We did not reproduce them. A stall should not cost a scan its work, so the first look now comes after 4 s, when the store too would have given up on that server. The times above are from before that.
