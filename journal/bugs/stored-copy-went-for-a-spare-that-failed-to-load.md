# A stored growing copy was deleted for a spare that had failed to load

**Found by** an independent, model-run tester. 0.7 has it.

**How it showed.** A sidecar with a new folder loaded a spare of a growing segment. The engine read it into memory, could not store it, and replied 500. The second try sent no load, and unloaded the only stored copy.

**Cause.** A growing spare that was listed was taken for one from before a restart, so that a load would not start it again. The failed load had listed it too.

**Fix.** The catalog records whether a spare's last load succeeded, and only that spares it another.

**Tests.** `TestAStoredCopyIsNotUnloadedForASpareWhoseLoadFailed`, `TestASpareThatWasLoadedIsNotStartedAgainAfterARestart`.

**Cost.** One more sync for each spare. One that 0.7 loaded, or whose record is lost, is sent its load again.
