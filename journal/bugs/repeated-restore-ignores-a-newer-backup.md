# A repeated restore ignored the contents and URIs of a newer backup

**Found by** an independent, model-run test of the fixes to restores.

**How it showed.** A restore rolled forward from a router, and reported that some URIs could not be recovered. The operator repeated it with a newer
backup that had them. The store started without them, and the second report named no table.

**Cause.** [Keeping the first run's seed](repeated-restore-drops-what-the-first-rolled-forward.md) replaced the given backup altogether. The seed had the later
placement, but its origins (each segment's content, URI and data digest) were those of the older backup, since routers keep none.

**Fix.** A seed records the last version whose origins it is known to have. A later backup or disk gives its origins to the seed's segments with the same ids.
An earlier one does not, so repeating with the older backup undoes nothing.

That first fix had one number for the whole seed, as a model-run test of it found. If any table was inexact, a newer backup overwrote the `uri`s of exact tables too, with older ones, and the report named none.
So a seed also keeps the router's digest for each inexact table, and the version at which a [trail](refill-commits-a-superseded-uri.md) set each origin there. A newer backup changes only those tables, and only origins that are older than itself.
Each run names the tables that still do not add up.

**Tests.** `TestRepeatedRestoreHasTheURIsOfTheNewestBackupGiven`, `TestARepeatedRestoreTakesNoOlderURIFromANewerBackup` and, for a disk in the backup's place, `TestRecoveringALongerLogKeepsItsURIsBesideAnotherMembersSeed`, in `test/member`.

**Cost.** Those fields in `member.json` until the epoch begins, and one path on the peer port.
