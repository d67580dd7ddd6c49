# The digest

**Problem.** A router must notice when its copy differs from the store's, before it serves from it.
The two have different trees, having loaded different checkpoints, and the check has a budget of
about a microsecond.

| Option | Why not, or why |
| --- | --- |
| A Merkle tree over the nodes | It depends on where leaves split. Splitting by content would fix that, and give up control of leaf sizes. Not built. |
| A hash chain over the deltas | It proves what was received, not what was built. The log has one anyway. |
| **A sum of a hash for each segment** | Independent of order and shape, and updated by one subtraction and one addition. |

Sixty-four bits of XXH3 are enough against accidents. Forgery is the transport's concern.

## From the leaves as built

A sum updated from the delta alone would agree with the store whatever the leaf held. So the new
leaf is read back.

- A repacked leaf is rehashed whole, and must equal the old sum plus the edits.
- Doing that for every change is part of why repacking costs 47 to 64 µs against a splice's 12 to 15. So
  a spliced leaf's copied bytes are compared with their source, and only new rows are read back and hashed. That check
  was 6% of applying a change in the profile.
- The sequencer makes the same checks. Otherwise a flip there would be sealed into the log, and
  every healthy follower would refuse it.

The test flips every bit of a new leaf in turn, for a move, an add, a drop, a repack and a load.
**It found a hole on its first run.** The partition is hashed as 32 bits but searched as 64, so a flip
in the top half of the column's base left the digest right and hid the leaf from queries by
partition. Reading a row now checks the whole value (bdccc74).

## What it does not cover

A bit that flips in a leaf at rest is missed until that leaf is repacked, a checkpoint of it is
loaded, or `Verify` runs. Branches, spans and fragments are not digested; `Verify` checks the first two.

## Two builds

A field that one build digests and another does not know would split a fleet during an upgrade. So
settings and labels are maps that every build carries and hashes whole, and a test pins the digest of
a fixed table.
