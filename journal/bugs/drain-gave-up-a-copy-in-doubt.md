# A drain gave up the only copy of a forgotten change

**Found by** an independent, model-run tester. 0.7 has it.

**How it showed.** The members went back to disks from before an acknowledged add. Its server kept the copy in doubt, but `status` showed nothing, and the server was drained and retired with no word of it.

**Cause.** A copy in doubt was hidden from the store on purpose, so that elections would bar no drain.

**Fix.** A server reports its copies in doubt, and its account records them, so that holds after it has stopped. A drain or a retirement then needs `force`, and names one.
A copy stops counting for good once a segment with its name and data has been online, as when a writer sends its change again. [Copies in doubt](../copies-in-doubt.md#a-drain) has the options.

**Tests.** `TestACopyInDoubtBarsADrainAndARetirementUntilItIsReleased` and `TestACopyInDoubtBarsNothingOnceItsDataHasBeenListed`, in place of a test that such a copy bars nothing. `TestACopyThatTheLedgerNamesBarsNoDrainAfterACrash`.

**Cost.** A change that an election cut off, and that nobody sends again under the same names, bars the drain of its servers for a day, or until an operator releases its copies. A server that never returns after the rewind reports nothing. Nor does one of 0.7.
