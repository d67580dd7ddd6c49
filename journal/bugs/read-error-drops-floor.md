# A passing read error discarded a router's floor

**Found by** a model that read the code while it tested the feed, and then shown in a test. The last release has it too.

**How it showed.** A router whose read of `floor` failed logged a warning, and started with none. It could then follow another history, and overwrite a sound floor.

**Cause.** A floor that could not be read was treated as one that was damaged.

**Fix.** The start fails, and names the file and the error. A floor that is missing, or is read and found damaged, is still done without.

**Test.** `TestAFollowerDoesNotStartWithoutAFloorThatItCannotRead` in `feed`.

**Cost.** A router that cannot read its floor, as when another user owns it, does not start until that is mended or it is given another folder.
