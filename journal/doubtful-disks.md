# Two doubtful disks need an operator

**Problem.** A member [records its log's length](bugs/store-starts-from-a-shortened-log.md), so that a log which has lost its end does not pass for a sound one. That record is not synced, and a loss of power can leave it short.
With one member behind, one blank, and the third's log and record both short, the store started without an acknowledged write. `TestAShortenedLogIsNoticedThoughItsLengthWasNotRecorded` showed it.

**The missing fact** was whether the record can be short. It cannot while the kernel that cached it still runs, nor after a clean stop has synced it.

**Decision.** A mark beside the record has the boot's id while the member runs, and the length once it has stopped cleanly. A log with a valid mark is *vouched for*.
Unless a majority of logs are, a blank or damaged disk does not count among those that a comparison needs.

| Option | Against it |
| --- | --- |
| Sync the record for each commit | Tried before. With syncs of 0.5 to 0.65 s, changes got 503 in 6 runs of 10. |
| Wait whenever a disk is blank | A killed store with one empty disk, which loses nothing, would need an operator. |
| Compare the record's date with the boot's | It goes by the wall clock. |
| Put the boot's id in the record's own file | The last release reads only a record of exactly eight bytes. A member that went back to it would lose the check. |
| **A mark in its own file** | A synced write at each start and stop, and one more when a doubted member has caught up. None for a commit. |

Linux gives the id in `/proc/sys/kernel/random/boot_id`, and macOS as `kern.bootsessionuuid`. The second is compiled, but has not been run. With no id, only a clean stop counts.

**Traps.**

- A member that marked its record as it started would vouch for a log that the power cut had just damaged. So one with no valid mark gets one only when it has caught up.
- One that marked it only then would be doubted after two quick kills. So a valid mark is carried into the next run.
- The last release keeps the record and leaves the mark. So a mark of a stop names its length, and a log that has grown since is not vouched for.
- The last release passes a comparison on without the new field. Each member takes that from its own survey.

**Five members.** Our first rule waited whenever a disk was blank and too few logs were vouched for. But four of five start without the fifth, so switching the blank member off would have ended the wait.
Four logs already allow for one that has forgotten. So five members wait only if two disks are blank, damaged or absent.

**Cost.** A power cut that also takes one disk of three needs `recover`. So does the first start of a store that an earlier release stopped, if a disk is blank.

**Later** the mark came to [name the mounted file system too](bugs/a-detached-volume-vouched-for-a-short-log.md), since a volume can lose its cached writes while the kernel runs on.
