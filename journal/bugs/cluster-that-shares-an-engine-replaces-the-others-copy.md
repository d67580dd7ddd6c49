# A cluster that shared an engine replaced the other's copy

**Found by** a model's reading of the manual's stated limits.

**How it showed.** Two clusters reached one engine under one server's name, and both had a segment with the same id from an early release. The second sidecar unloaded the first's copy, and loaded its own data under that id.

**Cause.** A sidecar took any listed id that it had no record of for a leftover of its own.

**Fix.** It replaces a copy under such an id only if the store had that replica online here, and the engine has shown no sign of another disk. Otherwise it loads the segment under an alias, which depends on the store's identity.

**Tried first.** An alias for every such id. After a lost folder, that gave up a growing copy for an empty one, and stored each segment twice. To have engines store the store's identity would protect none of those already written.

**Limit.** Both clusters may first load one id within the same listing's interval. And a disk with every id of ours, or no other, [shows no sign](sidecar-trusts-another-clusters-engine.md).

**Test.** `TestAClusterThatSharesAnEngineLeavesTheOthersCopies`.

**Cost.** A copy of our own under such an id, on an old disk or never confirmed, stays in the engine beside the new one.
