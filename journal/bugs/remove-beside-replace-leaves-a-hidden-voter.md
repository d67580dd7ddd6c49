# A removal beside a replacement left a hidden voter

**Found by** an independent, model-run test of the operator's tools. a98e576 has it too.

**How it showed.** One of five members was dead. A script retried `member remove store-3` while an operator ran `member replace store-4`. Both succeeded, but the
new store-4 was told that it was no member. Three members were listed and raft had four voters, so one more death stopped all changes.

**Cause.** A replacement removes a voter and then adds one, and recorded nothing. An add or remove that began in between counted the members by raft's voters.
So it neither waited for store-4 nor kept it in the seats. A replacement also judged by its own member's copy of the seats, so it could bring back one that was being removed.

**Fix.** A replacement first reserves the new voter's id under a key of its own, judging by seats that it reads from a quorum. An add or remove is refused while a reserved id is unknown to raft.
Each writes only if the other has not written since its read. Two replacements of one member share the id, so raft seats only one of them.

**Tests.** `TestRemovalBesideAReplacementLeavesNoVoterWithoutASeat`. `TestFullStoreReplacesAMember` holds the one exception: a store over its quota can write neither a reservation
nor a move, and may need the member back before it can be restarted with more room. It replaces without one.

**Not chosen.** A new step of the seats would have changed the folder's format in stores that were never resized. Moving the voter in one step keeps its id, which would let a paused old machine back in.

**Cost.** After an interrupted replacement, adds and removes wait until it is run again. Members of a98e576 ignore reservations, so the race remains until all are upgraded.
