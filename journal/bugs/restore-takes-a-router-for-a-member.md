# A restore took a router or a server for a serving member

**Found by** an independent, model-run tester of the fixes to restores.

**How it showed.** A router or a server had the address that a backup gave for a member. With every member stopped, `restore` said that the store still had a quorum, even with `--overrule`. 31564537 went on.

**Cause.** Any ready node of the store at such an address counted as a member.

**Fix.** A status that names a feed's members or a count of held segments is not a member's.

**Test.** `TestARouterOrAServerAtAFormerMembersAddressBarsNoRestore`.

**Cost.** None.
