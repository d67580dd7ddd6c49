# A volume that was detached by force vouched for a short log

**Found by** reading: it was the gap that [the mark on a log](../doubtful-disks.md) left. A test on a real ext4 volume then showed the wrong verdict.

**How it showed.** A volume loses its cached writes while the kernel runs on. The record of the log's length falls back, and the mark still names this boot. If the log has also lost its end and another member's disk is blank,
the store starts without an acknowledged change, and names nothing.

**Cause.** The mark stood for "the cache that holds the record still exists", and named only the kernel. That cache also ends with the mounted file system.

**Fix.** A file beside the mark names the mounting of the file system, and another mounting voids the mark.

| Option | Against it |
| --- | --- |
| Sync the record, or write it past the cache | A second wait for the disk in each commit. That was [tried and undone](store-starts-from-a-shortened-log.md). |
| Keep a copy of the record in `/dev/shm` | A new container has a new one, and a lost copy would again have to mean yes or no. |
| The device's number | A volume that is attached again often gets the same. |
| The kernel's unique id for the mount | Every new container has a new one, so each killed pod would count as a power cut. It needs Linux 6.8. It was first kept for other file systems, and [then dropped](a-kill-passed-for-a-new-mount.md). |
| **The inode of `/sys/fs/ext4/DEVICE` or `/sys/fs/xfs/DEVICE`** | It is made anew at each mounting, and is the same in every container. XFS has not been run. |

**Test.** `TestAVolumeThatWasDetachedByForceVouchesForNoLog` copies a mounted volume's image, which lacks what is only cached, and mounts the copy. With only the boot in the mark, a record of 5 vouched for a log that had reached 6.
It skips itself where it may not mount.

**Cost.** None for a commit. A killed member now counts as having lost power if its ext4 or XFS volume has been mounted again, even after a clean unmount.
That matters only if the whole store is down and another disk is lost: the store then waits for `recover`.

**What remains.** On macOS and on other file systems only the boot is known, which `TestAnyOtherFileSystemThatWasDetachedByForceVouchesForNoLog` shows.
And a file system that drops the record's page after a failed write, yet stays mounted and writable, keeps a valid mark. `TestARecordThatAMountedVolumeHasDroppedVouchesForNoLog` shows that.
