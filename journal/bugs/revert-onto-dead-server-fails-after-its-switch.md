# A revert onto a dead server failed after its switch

**Found by** an independent, model-run test of the fixes to imports and reverts. Release a98e576 fails before its switch.

**How it showed.** A large revert had to move a strict segment back to a server that was already dead. Its dry run passed. The real run switched its data and failed, and its error said both "its data has been changed" and "nothing was changed".

**Cause.** [The rehearsal](refused-import-has-switched-its-data.md) met the refusal, but passed on only those that `force` overrules. The error quoted the refusal of one change, which speaks as if it were the whole job.

**Fix.** A rehearsal passes on every refusal but `changed`, which the real run answers by giving way to the writer. A forced job with a second pass is rehearsed too, since `force` does not bring a server back.
The error of a job that stops after its switch no longer says that nothing was changed.

**Tests.** `TestALargeRevertOfAStrictMoveOntoADeadServerChangesNothing` and `TestAJobThatStopsLateDoesNotSayThatNothingWasChanged`.

**Cost.** Such a job, and any unforced dry run, is refused at once if a server that it needs is down, though that server might have come back in time. A forced job with a second pass does its member's work twice.
