# A requirement that stranded segments passed while a server restarted

**Found by** a model that tested as a user, on real processes. The release 31564537 has it.

**How it showed.** While a server was stopped or reloading, `require_tier` and `require_zone=local` needed no `force`. With every server up again, queries got `no_allowed_replica`.

**Cause.** The check protected only the segments and zones that could be read at that moment.

**Fix.** It is made twice: for now, and as if every server that is not declared `down` ran and had loaded. So it is for a change of labels.

**Tests.** `TestARequirementIsJudgedAsIfAStoppedOrReloadingServerWereBack` and `TestAZoneThatIsDeclaredDownIsNoBarToRequiringTheLocalOne`.

**Cost.** Such a change reads the table twice as often.
