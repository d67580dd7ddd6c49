# A sidecar's report lacked a growing replica just after its handover

**Found by** reading the sidecar, in search of [a replica that went offline with no fault](../runs-after-the-fixes.md).

**How it showed.** In a unit test. After a lost or rewound folder, a growing replica is loaded again by way of a spare. As that ended, the sidecar reported no progress for it until its next listing, or the one after.

**Cause.** The progress of the old copies was removed, so that it would not pass for the new one's, and nothing took its place. The store lists a confirmed replica online by the last report that it has,
and takes it offline at the next if that lacks it. A handover is tried again at pauses of up to 10 s, so this can come long after the fault.

**Fix.** The new copy's own progress, from the listing that confirmed it, takes that place. A listing that was asked for earlier does not remove it.

**Test.** `TestAHandoverLeavesNoGapInAReplicasProgress`.

**Cost.** None.

**Is it the lab's failure?** Probably, but that is not shown. With seed 11011 that sidecar's folder is rewound from 72.6 to 74.6 s, and the one replica went offline at 84 s. The run's logs were not kept, and three
more runs of that seed without the fix all passed.
