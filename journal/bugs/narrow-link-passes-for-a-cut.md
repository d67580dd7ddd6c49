# A narrow or healing link gave unmarked answers without a due change

**Found by** an independent, model-run tester, from a limit that the manual stated.

**How it showed.** Under TLS at 5 KB a second, about 40 answers in a row were complete and not `stale` without an acknowledged change. At a round trip of 400 ms the same followed 3 of 16 heals of a cut.

**Cause.** A router that heard nothing for 1.5 s answered with no lease, and marked its answers only from 10 s.

**Fix.** Each answer with no lease is `stale`. See [the decision](../stale-without-a-lease.md).

**Test.** `TestWhatAnOutageAlsoBringsLeavesNoAnswerUnmarked`, `TestAViewIsStaleIfItWasTakenWithNoLease`, `TestASurveyOfAnotherHistoryLeavesNoAnswerUnmarked`, and a rule of the feed's simulation, the lab and the audit.
The first replaces `TestWhatAnOutageAlsoBringsCannotBeToldFromOne`, which required the unmarked answer.

**Cost.** The mark comes 8 s sooner in an outage.
