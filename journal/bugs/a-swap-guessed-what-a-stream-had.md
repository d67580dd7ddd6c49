# A swap guessed what a stream had

**Found by** an independent, model-run tester, in three forms.

**How it showed.** `table swap` passed, and a day's rows then counted twice in complete answers: after a routine commit that stopped short of the stream's end, after a revert of two commits,
and after `ingest` had renamed its growing segment for a new field.

**Cause.** The command took a new name or `uri` since `--committed-since`, and a log with no sign of a revert, for a commit of the whole stream. None of that says which rows a segment has.

**Fix.** It [asks the servers](../asking-servers-before-a-swap.md), and refuses if a growing segment has a row of the period or if none can say. `--committed-since` is accepted and has no effect.

**Test.** `TestASwapAsksWhatEachStreamHasAndALaterRowMarksTheAnswers`, `TestASwapSaysWhatIsInItsWay`.

**Cost.** The command must reach the servers. With an engine that does not count rows, the operator names each growing segment with `--keep`.
