# A repeated restore ignored the contents and URIs of a newer backup

**Found by** an independent, model-run test of the fixes to restores.

**How it showed.** A restore rolled forward from a router, and reported that some URIs could not be recovered. The operator repeated it with a newer
backup that had them. The store started without them, and the second report named no table.

**Cause.** [Keeping the first run's seed](repeated-restore-drops-what-the-first-rolled-forward.md) replaced the given backup altogether. The seed had the later
placement, but its origins (each segment's content, URI and data digest) were those of the older backup, since routers keep none.

**Fix.** A seed records the last version whose origins it is known to have. A later backup or disk gives its origins to the seed's segments with the same ids.
An earlier one does not, so repeating with the older backup undoes nothing.

**Test.** `TestRepeatedRestoreHasTheURIsOfTheNewestBackupGiven` in `test/member`, with the backups in both orders and the router gone after the first run.

**What is left.** A seed does not record the router's digests of origins. So the second run cannot tell which tables have become exact, and says only that the first run's report still applies.

**Cost.** One field in `member.json` and in a member's report.

**Open.** A model-run test of this fix found that `OriginsAt` is one number for the whole seed. If the first run left any table inexact, a newer backup overwrites the `uri`s of tables that it had recovered exactly from servers,
even with older ones, and the report does not name them. The seed should keep the names of its inexact tables.
