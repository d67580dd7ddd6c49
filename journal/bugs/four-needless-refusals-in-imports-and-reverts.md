# Imports and reverts refuse or read more than they need in four cases

**Found by** an independent, model-run test of the last fixes to imports. **They are open.** None loses data or gives a wrong answer.
The first three are costs of fixes to losses and wrong answers, so those fixes stay. Nothing was tried against them. Each has a test in `test/store/known_refusals_test.go` that is expected to fail.

| How it shows | Cause | A way out |
| --- | --- | --- |
| A prune that brings one offline segment on a registered server needs `force` | [An offline line succeeds all that goes](one-online-line-lets-a-swap-drop-last-copies.md), even if their times do not meet | Compare their ranges |
| After a revert of a table's column, keys read every partition | [The revert allows for later segments](revert-of-a-scheme-prunes-later-segments.md) without looking for any | Look for them |
| A forced import is once told to give `force` | [A refused run keeps the first one's version](refused-forced-import-forgets-the-first-run.md) | Record both versions |
| A large revert needs `force` over a zone that it stops requiring. a98e576 has this too | Its moves commit before its settings | Lift requirements first |

**Closed since:** the forced import, by [its base](../bases.md), and the large revert, whose moves now carry the end of the requirement.
