# A live half was given a time that it had dropped

**Found by** a model-run tester.

**How it showed.** A complete 200 rows for 300, in three ways: a table was set back to its earlier history, a guarded join followed a drop from the live half, or a push was taken back after a stream's move had been undone and redone.

**Cause.** Any join erased the record of live drops. A join claimed only its history. And a revert was always taken to move a stream back.

**Fix.** The record lasts as long as the live half, and a join that keeps that half is held to it. A guarded join claims the live half from its boundary on. A revert that brings a newer growing segment counts as a move.

**Test.** `TestNoTimeIsHandedToALiveHalfThatHasDroppedIt`.

**Cost.** A switch to a history with a boundary before the first join's needs `force`, as a cover does.
