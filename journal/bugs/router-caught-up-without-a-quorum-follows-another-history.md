# A router that caught up from a member with no quorum follows another history after a trim

**Open. Found by** an independent, model-run test of the feed. The last release has it too.

**How it shows.** A router caught up by 5,000 versions from a member with no quorum, and stayed for 10 s. While it was away again, the store came back from old disks, issued those versions again and was trimmed.
The router followed, and dropped the last copy of 5,000 acknowledged changes.

**Cause.** Any delta moves the floor, but a mark comes only with a proof, which needs a quorum. A floor past the prints of a stint's first 4,096 versions is checked only as far as its old mark.

**What was weighed.** None of these was built.

- Refusing such a floor catches it, but also [refuses a sound store for good](router-that-returns-briefly-refuses-a-sound-store.md). A member cannot tell the two apart from what the router has kept.
- A mark with each batch and checkpoint would close this and the half-second gap. It changes the wire format, which both builds must speak during an upgrade.
- A mark in an answer that proves nothing is smaller. But the router would first have to know that this member's history is the one that its floor is on, and a wrong mark refuses a sound store.

**Test.** The case "it has caught up without a quorum" of `TestAFollowerWithNoMarkNearItsFloorFollowsNoOtherHistoryAfterATrim` in `feed`, which is expected to fail.
