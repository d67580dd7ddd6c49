# A revert doubles a reload that has no range

**Found by** the model that fixed [the revert beside a similar reload](revert-of-a-drop-doubles-its-reload.md).

**How it shows.** A drop is reverted beside a reload that has no range, and another `content` and `uri`. The rows count twice.

**Cause.** `premise.Resembling` knows a reload only by its range, content or uri.

**Not fixed.** The store cannot tell such a reload from new data.

**Test.** `TestTheRevertOfADropDoesNotDoubleAReloadThatHasNoRange`, which is expected to fail.
