# A router whose disk was slow at its start went on without its floor

**Found by** an independent, model-run test of the feed. No release has it.

**How it showed.** A router whose folder took over 10 s to answer started without it. It could then answer below its floor, or follow another history and overwrite its own copy.

**Cause.** [An earlier fix](router-with-a-read-only-folder-does-not-start.md#a-disk-that-hangs-at-the-start) took a disk that did not answer for one that was lost. No wait tells the two apart.

**Fix.** That fix is undone. A start waits for the floor and the checkpoint, and after 10 s logs why.

**Test.** `TestAFollowerWhoseDiskIsSlowAtItsStartKeepsItsFloor` in `feed`, for each of the two files.

**Cost.** A router whose disk hangs does not become ready until the disk answers or it is given another folder.
