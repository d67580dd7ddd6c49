# A store did not restart during a seat's second replacement

**Found by** an independent, model-run test.

**How it showed.** All three members stopped before the replacement of one that had itself been added or replaced. They started with the new address in their flags, and waited for the machine that was gone.

**Cause.** [A replaced machine must not count](replaced-machine-counts-in-a-comparison.md), and an empty one has no id. Raft keeps no removed voter's address, so any unknown address might have been one.

**Fix.** Each member notes every voter's address in its folder (`consensus/former.go`). If one with a best log knows the address of each voter that the log has removed, an empty machine counts unless it answers at one of those.

**Test.** `TestAStoreRestartsDuringOneMembersSecondReplacement`. The tests of replaced machines are unchanged.

**Cost.** The members wait as before if none of those saw every removed voter, as when an earlier release removed one, or if the new machine has such a voter's address.

**Open.** `TestAStoreRestartsDuringASecondReplacementThoughAnEarlierReleaseMadeTheFirst` is expected to fail. We tried reading the missing addresses from the raft log. That passes the test, but only since its log is short:
a member takes a snapshot every 2,500 entries, and the addresses are before that. So we did not keep it. A founder's id is a hash of its URL, but that cannot rule out another spelling of the same address, and later ids are random.
