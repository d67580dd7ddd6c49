# Two sound compactions were refused

**Found by** an independent, model-run tester, before any release had the rules at fault.

| What got 400 | Cause | Fix | Test |
| --- | --- | --- | --- |
| An old day of a history was compacted, with the whole day as its range | A growing segment may have any time, so it looked like [a file that takes in the stream's day](rewritten-history-takes-in-the-streams-day.md). | It passes if it has the same rows, spans all that goes, and ends no later than the history did. | `TestACompactionOfAnOldDayMayRoundItsRange` |
| A `replace` under `if_version`, with an `add` of a second stream | It looked like a second commit. | It passes, since `if_version` refuses a second commit anyway. | `TestAGuardedCompactionMayAddASecondStreamByAnOpOfItsOwn` |
