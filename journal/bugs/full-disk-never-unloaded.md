# A server with a full disk never unloaded

**Found by** an independent, model-run tester. 0.7 has it.

**How it showed.** An engine and its sidecar filled a disk of 12 MiB. A table with two thirds of the data was dropped, and the engine was told to unload nothing, even after a restart.

**Cause.** Each unload is first written to `sidecar.db`, and after a start unloads wait for `holder.json`. Both writes failed for good.

**Fix.** Each file has a reserve beside it, which is deleted when such a write finds the disk full, and made again as room allows. Loads never spend that of `sidecar.db`.
An unload names at most 1,024 ids, and half as many each time that they do not fit.

**Tests.** `TestASidecarWhoseDiskIsFullStillUnloads`, which needs the right to mount a tmpfs, and `TestAReserveGivesWayOnlyOnAFullDiskAndIsMadeAgain`.

**Cost.** 1.25 MiB of disk for a sidecar, and 256 KiB for a Go engine. A disk that was full before the upgrade has no reserve.
