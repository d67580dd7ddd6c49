# A revert gave a hybrid table back its live table without its `whole_from`

**Found by** an independent, model-run test of [the fix before it](revert-of-a-live-table-switch-restores-a-stale-whole-from.md).

**How it showed.** Switch `live_table`, set `whole_from` for the new one, and revert the switch. The old live table came back with no `whole_from`. With a late row in it, the history's last day was complete without its rows.

**Cause.** A revert leaves alone a setting that has changed since, so it restored `live_table` only. But a change of `live_table` removes `whole_from`.

**Fix.** The two are one unit. When the live table goes back, so does `whole_from`, since any later value speaks of the table that is going. That meets the existing check that the old live table has not changed.

**Test.** `TestARevertOfASwitchRestoresWholeFromThoughItWasSetAgain`.

**Cost.** Such a revert needs `force` if the old live table has changed.
