# A restore and its member each demanded another `--discard`

**Found by** an independent, model-run tester of the fixes to members and restores.

**How it showed.** On an external etcd, a router of some tables had served version 5, and the log ended at 6. The command took only `--discard 5`, and the member only `--discard 6`, so the advice never started the store.

**Cause.** One flag serves both checks, and each wanted its own number. The command cannot see an external etcd's log.

**Fix.** A repeated restore, in a folder with no log of its own, also takes a later version than the routers'.

**Tests.** `TestARepeatMayDiscardALaterVersionThanARouterHas`.

**Cost.** The same goes for a repeat in an emptied folder of an embedded member.
