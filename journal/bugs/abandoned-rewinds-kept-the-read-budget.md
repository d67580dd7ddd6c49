# A read of an earlier version went on after its client had left

**Found by** `TestASwitchKeepsWhatWritersDidWhileItWasStaged`, twice, on a loaded host with the race detector.

**How it showed.** The test's six minutes ended in its last read, with "no reply within 12s" or "too many large reads are in hand".

**Cause.** Nothing waited for a writer. The reply begins once the log is undone, and the client asks again after 3, 6 and 12 s. Each abandoned attempt ran to its end, and kept a core and three quarters of its member's read budget.
Undoing was slow because the test's URIs and contents have 1,000 bytes, and were unpacked a byte at a time.

**Wrong guess.** That recent changes to imports had brought it. The test cost as much before them: 150 s of CPU time.

**Fix.** Sorting the past stops when the request ends. Plain text is unpacked by stretches: `BenchmarkUnpackOrigin/long` went from 19 to 4.6 µs on a busy machine. The test now takes 98 s of CPU time. Both figures for the test are of one run.

**Tests.** `TestARewindStopsWhenItsClientLeaves`, `FuzzOriginSurvivesPacking`.
