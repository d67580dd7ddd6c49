# A dry run rewrote a member's log that was behind a link

**Found by** a model-run test of how operators lay out etcd, with its write-ahead log on a disk of its own.

**How it showed.** `recover --dry-run` exited with 0. The member then panicked at its start.

**Cause.** A recovery runs etcd on a copy of the log. `os.CopyFS` copies a link as a link, so etcd forced a new cluster on the original.
Dry runs also opened the folder as real ones do. They made it and its lock file, cut off a torn tail, deleted leftovers, wrote a stamp, changed owners and kept their copy in it.

**Fix.** The copy follows links. A dry run opens the folder for inspection, reads the log without a lock, and keeps its copy in `TMPDIR`.

**Tests.** In `test/member`, `TestNoDryRunWritesToAMembersFolder` compares every file's time and content around `recover`, `restore` and `restore --join`.
`TestNoDryRunMakesAVersionOrLoadsAReplica` does the like for `import`, `revert` and `balance`, which had no such fault.

**Cost.** A dry run needs room for the log in `TMPDIR`.
