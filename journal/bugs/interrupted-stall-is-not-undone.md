# An interrupted stall was not undone

**Found by** an independent, model-run check of the promises, at 3490f6c4. a98e576 has it too.

**How it showed.** After Ctrl-C on `tidemark lab fault stall server-000 --for 10m`, the stub's consumer stood still for the whole ten minutes. A short stall also ended a longer one that it overlapped.

**Cause.** The stub was given the whole duration at the start, and nothing later. It keeps one deadline, which each order replaces.

**Fix.** The cluster keeps each stub's stalls, and tells it the latest deadline whenever one begins or is interrupted.

**Test.** `TestAStallLastsUntilItIsInterruptedWhateverOverlapsIt`.

**Cost.** None. Only the lab changed.
