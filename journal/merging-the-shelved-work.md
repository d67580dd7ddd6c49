# Merging the shelved work

**Problem.** [The shelved work](shelved-work.md) gave SQL three new ways to an answer: the scan, kept plans and streams. The rules that closed wrong answers were written meanwhile, for the one old way.
Git marked conflicts in 59 files, and none of those below. We found them by following each rule along each new way.

| What went wrong | Shown by | Rule now |
| --- | --- | --- |
| A kept plan held its first statement's time. On PostgreSQL's port, `ts >= '… 23:00:00'::timestamp` counted 3 rows for 1. | `TestEachRunOfAShapeReadsItsOwnTime` | No plan is kept unless each of its holes is still in its SQL. |
| A kept plan left `10:00:00 PM` to DuckDB, and counted 14 rows for 2. | The same | A statement with a text that needs reading is planned afresh. |
| The scan answered in DuckDB's dialect for PostgreSQL's, so NULL sorted last. | `TestWhatOneDialectTaughtIsNotUsedForTheOther` | The scan declines that dialect. Kept plans and descriptions have the dialect in their keys. |
| The second scan of a shape lost `sync`'s warning. | `TestAScannedAnswerSaysThatItsTableIsBehind` | Every way finds its table through `findAlone`. |
| The scan read unaudited doubles, and they were given bounds. | `TestDoublesThatNoAuditHasClearedAreNotScannedOrGivenBounds` | Both ask `whyBarred`. |
| The scan read a stream's unnamed field as NULL, and gave no warnings. | `TestAStreamsUnreadFieldIsNotScannedAndIsReportedHoweverItIsAnswered` | The same, and every result is framed by `withWarnings`. |
| Nothing refused `bounds` before the finish. That check had gone with the code for older releases. | Reading | Bounds and leases need format 7. |

A second reading found more. Each has its own account: [a kept plan with another client's name](bugs/kept-plan-has-another-clients-name.md), [`scanned` and hidden rows](bugs/scanned-tells-of-hidden-rows.md),
and a streamed answer's [doubled rows](bugs/streamed-answer-could-be-asked-for-twice.md), [dialect](bugs/streamed-answer-ignores-the-dialect.md), [warnings](bugs/streamed-warnings-come-late-or-twice.md) and [`rows`](bugs/streamed-rows-take-estimates.md).
So the helpers of `test/sql` now ask each statement again, and again with enough spaces after it that the scan declines it. That needs no switch in the product, and no second gateway.
It would not have found the first of these, since it asks with the same values and as the same client.

## The scan in PostgreSQL's dialect

| Option | Verdict |
| --- | --- |
| Scan where the dialect leaves the first statement of a shape unchanged | The dialect also rewrites by values, so one statement proves nothing of the next. |
| Teach the scan that dialect's types and order | It is the way to that speed, and needs generated statements held against PostgreSQL. Not built. |
| **Decline** | Right, and no slower than before the scan. |

## The scan beside older servers

Gateways are upgraded before servers, and a server refuses an order with an unknown field as its own fault.

| Option | Verdict |
| --- | --- |
| Scan only after the finish | A gateway's snapshot has no format, so it would have to ask for one. |
| **Send the plan as a comment, in place of the SQL** | An older server rejects the empty statement, and the gateway asks again in SQL. The plan is encoded twice, which was not timed. |
