# Writes claim ranges by their effect

**The problem.** Testers found twenty pairs of writes that each passed the other's guards, and lost rows or counted them twice. What a write rested on was a list of the names in its ops.
So a cover rested on nothing, and two prunes with different names never met.

**Chosen.** `ops.Premises` judges every change on the true head. Besides its names, a draft yields *claims*, which are worked out from its effect:

| A write that | Claims, for that range, since its version |
| --- | --- |
| is a guarded rebuild | Nothing has changed. |
| covers new time, by a cover or a join | The history has lost nothing. |
| brings sealed data | No guarded rebuild has committed. |
| brings back dropped data | Nothing like it has come. |

A job judges the versions since its base itself, and the sequencer guards the rest, from the job's last look at the log up to the commit. A conflict there has the job look again.

**Options not taken.**

- *Any two claims on one range conflict.* Simpler, but the parts of a push would then refuse its cover, and every stream's commit a revert.
- *Rest on the whole table.* Imports and reverts would starve beside a stream.
- *Jobs send their base, and the sequencer judges it all.* A job may outlast the log, a dry run needs the same rules, and a leader of the last release refuses unknown fields. So the rules that need a file or a range of versions stay in package `bulk`.
  What the sequencer must know rides on what such a leader ignores: the job's name, and the stage's order.
- *Hold a cover to the change's `base` when it has no `if_version`.* A base only dates the id, and may be far older than the writer's read.

**Wrong guesses.** To judge second commits by effect alone refused a drop for retention beside a new stream, so a change outside a `replace` must also spell out a sealed segment.
And a test for some serial order found only two of the bugs: most pairs were wrong in turn too. So a second test lists writes that a rival makes false.

**What remains.** A write with no version claims nothing. Until every member is upgraded, a leader or a job's member of the last release applies its own rules.

**Tests.** `TestTwoWritesAtOnceEndAsTheyWouldInSomeOrder` and `TestAWriteIsRefusedOnceARivalHasMadeItFalse` run real imports and reverts on a real sequencer, in simulated time.
