# A kill in the first election stopped a new or restored store for good

**Found by** an independent, model-run tester.

**How it showed.** Two members of a restored store were killed while the third synced its term as the first candidate. All then said "only store-1 still has a log, so acknowledged changes may be lost". Nothing had been committed.

**Cause.** A log counted as one with data from term 2, which a candidate writes before anybody else hears of it. One such log and two blank ones looked like the loss of two disks.

**Fix.** If no log has an entry of any leader, the blank members may found on the same conditions as if all were blank. The logs that have a term are kept, move to a new term, and are the only ones heard.

Our first thought was to count those logs as blank, and found again. That forgets their votes. With five members, one out of reach may lead term 2 on those votes, and the new founders would elect a second leader of that term.

Reading found the same stop with `--founders`. If a majority founds and one of it restarts, the other ran on alone, since too few were up for a comparison of logs. A member that has never had a leader now goes back to waiting.

**Test.** `TestAStoreStartsThoughItsFirstElectionWasCutShort`, `TestAMajorityOfFoundersStartsThoughOneRestartsBeforeTheElection`.

**Cost.** None known.
