# A commit gave up the furthest growing copy, which had a former id

**Found by** a model that tested as a user. The release a98e576 has it.

**How it showed.** A `put` gave a growing segment another `uri` and server, whose consumer then stalled. The old server kept its copy and read on. A commit passed without `force`, and the old server unloaded the only copy of 934 rows. Complete answers had 139.

**Cause.** The rule for unloads goes by name, but the goal of a commit looked only at the present id.

**Fix.** Every member remembers the ids that a growing segment had before, while some server keeps a copy, and `keeps:growing` names those copies. Commits, moves and drains count them.
A member that has restarted learns such an id when the server asks to unload it. So does one that has seen it replaced by a switch.

**Not chosen.** Counting them for a commit that keeps the growing name too. The unload rule still guards them then, and a stream that was rewound would need `force` for every commit.

**Tests.** `TestACommitAwaitsTheFurthestCopyUnderAFormerID`, and `TestARewoundStreamCommitsUnderItsOwnName` for plain use.

**Cost.** New content for a growing segment takes up to two more small versions for each old server. After a forced rewind, the first commit under a new name needs `force` too.

**Open.** After a restart or a switch, the copy is missed until its server asks to unload it, which a silent one does not. `TestACommitAwaitsACopyUnderAFormerIDOnASilentServerAfterTheStoreRestarts` expects that failure.
