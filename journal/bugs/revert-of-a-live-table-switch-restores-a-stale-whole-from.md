# A revert brought back a `whole_from` that had stopped being true

**Found by** an independent, model-run test of hybrid tables. A hybrid table was pointed at another live table, or dropped. The first live table lost its oldest days, and the change was reverted.
The history's last day was then complete with 0 rows.

**Cause.** The revert looked for later changes to the live table only if that had stayed the same. The restored value counted as a writer's word, so the store checked nothing.

**Fix.** Without `force`, a revert is refused if it would restore a live table together with its `whole_from`, and that table has changed since or anything is kept.
If a later change has named a third live table, the revert leaves `whole_from` alone.

**Considered.** To restore only the live table would trust its start, which may be a late row's. That is what the setting was there to prevent.

**Test.** `TestARevertRestoresWholeFromOnlyForALiveTableThatHasNotChanged`.

**Cost.** Any change to the live table counts, so beside a running stream such a revert takes `force`, or `tidemark table set` in its place.
