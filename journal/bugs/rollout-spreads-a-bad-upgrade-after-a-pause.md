# A rollout spread a bad upgrade after a pause

**Found by** an independent, model-run test of the chart.

**How it showed.** An upgrade with a mistyped flag was held at its first member. Two others were paused for 15 s, and `kube-roll` replaced all five by the revision that could not start.

**Cause.** It took an unready member to cost nothing to replace. But a sound one is unready without a quorum.

**Fix.** Once the new revision has been tried, a running member is replaced only if one pod of that revision is ready, or has run with no restart.

**Test.** `TestAnUnreadyMemberIsNotReplacedByARevisionThatHasNeverRun`.

**Cost.** An update that mends several running members reaches the second only once the first has started.
