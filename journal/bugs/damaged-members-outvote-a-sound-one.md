# Two damaged members made the sound one give up its data

**Found by** an independent, model-run tester of the fixes to members and restores.

**How it showed.** Two members of three returned, each with another flipped bit. The third set its data aside. `recover` there said that it held no log, and the advice was to recover a damaged member.

**Cause.** A member counted as forked once a quorum differed from it, even if those differed from each other too.

**Fix.** Each member says, with its stamp, whether a quorum is like it. Only such a member can outvote another. Otherwise all keep their data and report `diverged`.

**Tests.** `TestMembersThatAgreeWithNobodyOutvoteNobody`.

**Cost.** A forked member may wait for one more comparison before it is refilled. It serves nothing meanwhile.
