# The revert of a put doubled the rows that had been loaded again

**Found by** an independent, model-run tester. 31564537 has it too.

**How it showed.** A job replaced a day by part of it, under the same name. The rest was added, and the job was reverted. The rest counted twice.

**Cause.** A revert looked for reloads only of segments that come back under free names.

**Fix.** It judges all data that comes back, by [the same rule](revert-doubles-a-reload-after-a-drop-with-an-add.md).

**Test.** `TestARevertDoublesNoReloadOfWhatASegmentLostUnderItsOwnName`.

**Cost.** The revert of a refresh that shrank a segment needs `force` beside later data of its time.
