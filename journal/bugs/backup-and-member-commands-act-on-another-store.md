# Backup and the member commands acted on another store

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** One of three members' addresses had passed to a member of another store. `backup` replaced the good file with that store's, and `member remove` took a member out of that store. Both exited 0.

**Cause.** These commands walk the URLs themselves, so [the writers' check](writer-commits-to-another-store-at-a-members-address.md) did not apply to them.

**Fix.** Before they use a URL, they settle which store the URLs stand for as a writer does, and ask that member whose it is. A header would not do, since a member of an earlier release ignores it.
One URL alone has nothing to be compared with, so `backup` also refuses to replace a backup of another store.

**Test.** `TestBackupAndMemberCommandsPassOverAnotherStoresMember`, in `test/member`.

**Cost.** A few requests for each command. With half of the URLs silent, and those spelt otherwise than in `--members`, give only the URLs that answer.
