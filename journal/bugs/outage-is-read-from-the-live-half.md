# A stream's outage was read from the live half

**Found by** independent, model-run tests of hybrid tables. The last form was known from reading.

**How it showed.** The history had rows that the stream had missed, and complete answers left them out: if the hole was under a day, if it showed only at a commit after its push,
or if the stream was made again before its first commit. On real processes, the second form gave 90 of 102 rows at a98e576.

**Cause.** The store had one answer to a hole, which was to refuse the push. It could not give that to a commit, nor to each quiet night.

**Fix.** A boundary that lies in a hole can move to the hole's end, whether the stream was out or quiet: the history cannot have less than nothing. The store does that at a push or a commit,
which also ends [the refusal after a quiet day](quiet-weekend-refuses-mondays-push.md). A short hole counts if the history has more rows than the live half can have. [The planner's page](../../plan/README.md#outages) has the rules.

**Measured** on the row model, with a stream that stops for 6 to 66 hours, in a sample of 660 mixes of commit rhythm, push time, half-pushed days and retention. A run is wrong if a row is unread once every partition has committed after the hole.

| Stream | Runs | Wrong, before and after | A push refused, before and after |
| --- | --- | --- | --- |
| Out for a day or more | 246 | 156, 0 | 201, 23 |
| Out for less | 96 | 91, 15 | 0, 31 |
| Quiet for a day or more | 236 | 0, 0 | 51, 0 |
| Quiet for less | 82 | 0, 0 | 0, 0 |

**What stays.** In each case a quiet or slow stream beside a half-pushed day gives the store the same segments, and needs the boundary to stay.

- No hole shows: the stream is still out, a partition has not committed since, or one segment spans the outage.
- The hole is short, and segments that cross the day's ends make up for it in the counts. `TestAShortHoleThatNoCountShowsIsReadFromTheHistory` is expected to fail.
- Only some partitions were out, and that shows after the push. One boundary serves them all.

**Considered.** Routers could read the history in each hole, which needs no guess. But a query would have a range for each hole and partition, and a growing segment may have rows in any of them.
To pass every short hole at the boundary would write `whole_from` each day for a stream that rests at night, hide its late rows a day early, and turn older routers away.

**On the way.** A push that kept its segments' names and ranges did not reach `NoteWhole`, though the check counted on it. It now looks at ids too.

**Tests.** `TestAShortHoleInAStreamIsReadFromTheHistory`, `TestAnOutageThatShowsAfterItsPushIsReadFromTheHistory` and `TestAStreamThatRestsOrFailsForADayNeedsNoWholeFrom`.
The row model has outages of any length, and excuses a short one only if no count shows it. It also excuses late rows, which the history lacks, in or before an outage that the store has passed. Three cases that expected a refusal now expect the boundary past the hole.

**Cost.** A push is sealed once more in the sequencer. It, and a partition's commits until one passes the history's end, read the live segments from a day before the boundary on. Not timed.
A late row for a hole that was passed shows once the history has it. A stream with quiet hours, whose batch has over 1/32 more rows, has its pushes refused or its boundary raised.
