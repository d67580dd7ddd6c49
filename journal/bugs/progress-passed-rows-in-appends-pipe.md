# Progress passed rows that waited in `append`'s pipe

**Found by** an independent, model-run tester.

**How it showed.** With each `fsync` delayed by 300 ms, 129 of 412 answers lacked rows that the producer had written before their `progress`.

**Cause.** `append` synced in the loop that took rows. Its next write or touch then dated the file, while later rows were still in the pipe.

**Fix.** It syncs in the background. It reads its input only once it has the file's lock and has checked the file, and writes all that has come. It touches the file only if the pipe is empty.

**Test.** `TestNoRowWaitsInThePipeForASync`, `TestAFileIsNotDatedPastARowInThePipe`.

**What is left.** The kernel dates a write, so a pause between the last look at the pipe and that call still counts. And one `append` cannot see the pipe of another that shares its file.
To be exact, the time would have to be stored apart from the file's date. A file beside it, or an attribute, would outlast a killed `append` and stop the next producer's progress. A lock on a range of bytes would not, but it conflicts with `flock` on NFS.
