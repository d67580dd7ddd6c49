# A rotated stream was taken for the old one

**Found by** an independent, model-run tester.

**How it showed.** A stream of 1,000 rows was renamed, and a new file of 10 rows took its name. Once one server had restarted, answers had 10 rows and a fresh progress.
A file that was rotated before its first rows were read needed no restart.

**Cause.** A replica opened the file by name at each poll, and knew it only by the bytes before its cursor. A restart forgot those, and before the first row they are the same in every file.

**Fix.** A replica keeps its file open, and stalls if the name leads to another. It saves a bookmark of its last bytes in `ID.stream`, and a later load refuses a file that lacks them. Before the first row, the inode stands in.
A server that never read the old file [still cannot tell](../sql-copies.md).

**Tests.** `TestARotatedStreamIsNotTakenForTheOldOne`.

**Cost.** One small synced file a second for each busy stream. A file that is replaced by a longer copy of itself now stalls its replicas until they are loaded again.
A bookmark of under 2 KiB stays behind if its segment is dropped while the server is down.
