# A SQL server deleted sound copies after an error that passed

**Found by** an independent, model-run tester.

**How it showed.** Two servers could open no file for 50 ms, and deleted the only two copies of a segment. With no fault at all, a server of 400 wide files and little memory deleted one at each restart.
A server that was killed during a load kept that file for good.

**Cause.** Any error in reading a copy counted as damage. At a start, that included the death of the query worker which described every file and kept every footer.
The reload then never looked at the copy, wrote over it in place, and removed it if the fetch failed.

**Fix.** Only the store's order removes a copy. A load first tries the one in the folder. Otherwise it writes and checks a hidden file, and renames that.
A replica is given up only if its file differs, is gone or gives `EIO`, and its files stay even then. A start describes files in the database that keeps no footers, and removes a Parquet file that has no description.

**Tests.** `TestALastCopyOutlastsErrorsThatPass`, `TestAStartNeedsNoWorkerToFindItsCopies`, `TestAStartRemovesWhatAKilledLoadLeft`.

**Cost.** A load hashes its file once more. A damaged copy whose segment is dropped before any reload stays on disk, and each start names it in the log.
