# A leader's slow clock sets the date back

**Found by** a model that reviewed the code.

**How it shows.** A leader's clock is briefly behind. Retention keeps data longer by as much, until `tidemark date set`.

**Cause.** The date is never later than a leader's, and gains only the time for which some member has led.

**Not fixed.**

**Test.** `TestTheDateRecoversFromALeaderWhoseClockWasBrieflyBehind`, which is expected to fail.
