# A failed unload was repeated with no leave

**Found by** an independent, model-run tester.

**How it showed.** A read-only folder failed an unload. The successor was lost, the folder became writable, and the last copy was deleted.

**Cause.** The holder took a copy that `Lookup` no longer found for one that had gone.

**Fix.** It saves the copy's description, keeps it released, and asks before each repeat.

**Tests.** `TestAnUnloadThatWasAllowedLongAgoTakesNoLastCopy`, `TestAReplicaWhoseUnloadFailedIsNotConfirmedUntilOneSucceeds`.

**Cost.** That server loads the id again only once another has a confirmed copy.
