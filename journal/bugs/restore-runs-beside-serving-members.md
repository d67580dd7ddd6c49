# A restore exited 0 while members served

**Found by** an independent, model-run tester of the fixes to members and restores.

**How it showed.** On an external etcd with no router up, `restore` succeeded beside two ready members. With the log's last version in `--discard`, nothing stood in its way.

**Cause.** It knew the members only from routers and from the folder's peer URLs. The folder of a member on an external etcd has none, and nor has an empty one.

**Fix.** A backup lists the members' URLs, in a field that 31564537 ignores, and a restore asks those too.

**Tests.** `TestARestoreRefusesWhileMembersServeThoughNoRouterNamesThem`.

**Cost.** None. A backup from a member of 31564537 lists no members, so with one of those the check still needs a router.
