# A stream's outage is read from the live half

**Found by** independent, model-run tests of hybrid tables. The last form was known from reading. It is open: a fix lost live rows, and was undone before any release.

**How it shows.** The history has rows that the stream missed, and complete answers leave them out until the boundary passes: if the hole is under a day, if it shows only at a commit after its push,
or if the stream is made again before its first commit. On real processes, the second form gave 90 of 102 rows at a98e576.

**Cause.** The store has one answer to a hole, which is to refuse the push. It cannot give that to a commit, nor to each quiet night.

## What was tried

A boundary that lies in a hole can move to the hole's end, whether the stream was out or quiet: the history cannot have less than nothing. So the store raised `whole_from` at a push or a commit.
A hole of an hour to a day counted if the history had over 1/32 more rows than the live half. The store waited until each growing segment followed a sealed one of its partition from after the hole, which it judged by ids.

It did well on the row model, with a stream that stops for 6 to 66 hours, in a sample of 660 mixes of commit rhythm, push time, half-pushed days and retention. A run is wrong if a row is unread once every partition has committed after the hole.

| Stream | Runs | Wrong, without and with it | A push refused, without and with it |
| --- | --- | --- | --- |
| Out for a day or more | 246 | 156, 0 | 201, 23 |
| Out for less | 96 | 91, 15 | 0, 31 |
| Quiet for a day or more | 236 | 0, 0 | 51, 0 |
| Quiet for less | 82 | 0, 0 | 0, 0 |

## Why it was undone

Another model-run test found four new bugs on real processes. Only the names of its scripts were kept, so these cases are rebuilt from them. Each test fails with the fix, and passes without it.

| New bug | Cause | Test |
| --- | --- | --- |
| Live rows were lost beside consumers with no partition numbers | One consumer's sealed segment vouched for another's growing one, which had the hole's rows. | `TestTheBoundaryPassesNoRowsOfAConsumerThatIsBehindAnother` |
| The boundary passed a consumer that had not committed | An import gives ids in its file's order, not the stream's. | `TestTheBoundaryPassesNoRowsOfAConsumerThatWasListedLast` |
| The daily push was refused after a quiet night | A batch may count more rows than its stream on any day. | `TestADailyPushPassesAfterAQuietNight` |
| A commit after a weekend was refused beside a router of a98e576 | It wrote `whole_from`, which that router does not know. | `TestACommitAfterAQuietDaySetsNoWholeFrom` |

The first two hide rows of a sound stream, where the old bug needs an outage. The fix had also come with looser checks: the row model excused rows in or before an outage that the store had passed,
the audit let a commit move the boundary and allowed refusals over short holes, and four cases had lost their refusal or their set-up. All are as they were before it.

## Why no refusal takes its place

| Form | The sound case with the same segments | What a refusal would stop |
| --- | --- | --- |
| A short hole | A quiet night, and a batch that has late rows or counts differently | Each day's push, as the third bug shows |
| It shows at a commit | A quiet weekend whose Monday was pushed first | The stream's commits |
| The stream is made again before its first commit | That first commit, after a quiet start | The same |

Routers could refuse queries over such a hole, but would do so each night and weekend. They could read the history in it, but a growing segment may have rows there too, which would count twice.
Only the writer knows, and says so with `whole_from`.

**Tests.** `TestAShortHoleInAStreamIsReadFromTheHistory`, `TestAnOutageThatShowsAfterItsPushIsReadFromTheHistory` and `TestAStreamThatIsRemadeBeforeItsFirstCommitHidesNoRows` are expected to fail.
