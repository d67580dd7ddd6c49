# A second commit passes if it also merges shards

**Found by** the model that tried to mend [a shard's split](shard-split-by-puts-is-refused.md).

**How it shows.** One writer commits shard `h`. Another, with no `if_version`, puts `h` and `g` as sealed, and begins one stream for both. The rows of `h` count twice.

**Cause.** A second commit by `put` is known by the stream that its partition gains. A merge gains none.

**Not fixed.** A commit of `g` that also refreshes sealed `h` has the same ops. [A list of names](../changed-names.md) refused the merge, and so refused that too, which the manual allows and 31564537 accepts.
Any refusal by the ops alone would do the same. A merge is safe if it drops both shards, or sets `if_version`.

**Test.** `TestASecondCommitIsRefusedThoughItMergesShards`, which is expected to fail.
