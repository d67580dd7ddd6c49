# A storage that filtered its batch was never confirmed

**Found by** an independent, model-run test.

**How it showed.** A Go storage skipped the ids that it had with `slices.DeleteFunc`. Those replicas counted as loading until a restart, and their change got 503.

**Cause.** `Load` was given the holder's own slice, from which it read the ids afterwards.

**Fix.** It gets a copy, as `Unload` does.

**Test.** `TestAStorageMayChangeTheBatchThatItIsGiven`.

**Cost.** One small allocation for each batch.
