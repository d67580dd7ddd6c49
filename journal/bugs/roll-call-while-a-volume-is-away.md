# A roll call while a volume is away frees its server

**Found by** a model that reviewed the code.

**How it shows.** After a restore, `roll-call` is run while a server's volume is away. The server can be retired with a last copy, without `force`.

**Cause.** The restore has forgotten the copy, the server reports none, and the roll call is taken at its word.

**Not fixed.**

**Test.** `TestARollCallWhileAVolumeIsAwayGivesUpNoLastCopy`, which is expected to fail.
