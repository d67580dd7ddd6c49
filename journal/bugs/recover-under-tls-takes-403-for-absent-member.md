# Recover took a member that refused it for one that was gone

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Under TLS, with the writer's certificate that the manual has operators export, `recover` on a member that was behind
exited 0. Another member was up with a longer log. It then followed the recovery, and an acknowledged change was gone.

**Cause.** The peer port answers 403 to a writer. The survey turned every error into "unreachable", and the check skipped those. So did
a missing certificate, an expired one, and a reply that took over a second. Nothing named the members that were not compared.

**Fix.** There are two guards, since the first depends on the operator's certificate and on a list of addresses.

1. Only a failed dial or a timeout, of 3 s for these commands, is silence. Anything else that gives no report refuses `recover` and `restore`.
   The report of a recovery names the silent. `--overrule` passes over a stranger that has taken a dead member's address.
2. The check is made again where data is given up. A recovered epoch carries the end of the log that it was read from, and each member that enters it
   passes that on. A waiting member with a longer log outlives the recovery: nobody follows, and the recovered member says which one to recover.
   `--overrule` does not change that.

**Tests.** `TestRecoverRefusesWhileAMemberWillNotSayHowLongItsLogIs` and `TestMemberWithALongerLogDoesNotFollowARecoveryThatMissedIt`, in `test/member`.

**What is left.** A member that returns after the recovered store has a quorum follows it, and sets its log aside. By then both have
acknowledged changes, and one must give way.

**Cost.** A longer log blocks a recovery even if its tail was never committed; the operator recovers that member instead. A silent member
makes the commands take 3 s longer, twice for `recover`. `member.json` and members' reports have new fields, which earlier builds ignore.
