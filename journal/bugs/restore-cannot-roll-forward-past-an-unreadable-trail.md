# A restore could not roll forward past a trail that its router could not read

**Found by** an independent, model-run test of the fixes to restores.

**How it showed.** The only router with the latest placement had a hung disk, or a `trail/` that was another user's. `restore` and `recover` were refused whatever the flags. Both ways out that they advised lost changes which that router handed over whole.

**Cause.** Any failure to fetch a trail was fatal, though a router with no trail at all was accepted.

**Fix.** A trail that cannot be read counts as empty, and the report names its router. The command refuses only if a table is then left inexact, since another try may mend that, and `--overrule` goes on.
`recover` must still be shown that the router has the disk's history. If it is not, its refusal names the unread trail, and `--prefer-router` goes on.

**Test.** `TestAnUnreadableTrailCostsARestoreNoPlacement`, in `internal/store/backup`.

**Cost.** Each router whose disk hangs can add 10 s. With `--overrule`, a transfer that fails once can leave a table inexact. A repeat of the command asks again.
