# Bugs that stay open because the store cannot tell two cases apart

All were found by the project's own earlier runs. In each, a right case and a wrong one give the store the same input, so no rule can treat them differently. Each has a test that is
expected to fail its promise, and that fails CI if the bug goes.

| Bug | The two cases | What would tell them apart | Test |
| --- | --- | --- | --- |
| [Retention drops live data](retention-drops-live-data-when-clocks-are-ahead.md) | Both clocks are a year ahead and one segment is misdated. Or a year has passed, and that segment is the newest. | A clock that can be trusted. A limit on how fast the cutoff moves would only slow the loss, and would keep data past its period after any long stop. | `TestRetentionKeepsLiveDataWhenClocksAndSomeDataAreAhead` |
| A key gets a complete, empty answer | The table's function is not its producer's. Or the key has no rows. | A sample key with each segment, or a look at the rows. The store sees neither, and either is a new duty for every writer. | `TestAKeyFindsItsRowsWhateverFunctionTheirProducerUsed` |
| [A refused change commits](open-outcomes.md#what-cannot-be-fixed) | An old attempt arrives late. Or the writer has mended the cause, and sends the same bytes. | Numbered attempts, which the Go client sends. | `TestARefusedChangeIsNotCommittedByAnAttemptWithNoNumber` |
| [A late row is unseen](boundary-hides-rows.md) | The history's period lacks a live segment's rows. Or the stream is only behind the batch, which has them: reading both would count them twice, and refusing the segment would stop a sound stream. A row that enters a growing segment passes through no change that could be refused. | The writer, by pushing the period again. | `TestAHybridTableReadsALateRowBelowItsBoundary` |
| [Dead servers stay up](../liveness.md) | Five or more servers stop together. Or the sequencer's own links to them are cut, while routers reach them all. | What routers hear. They do not report that to the store. Other members' word would help only if they are not behind the same cut. | `TestServersThatAllFallSilentTogetherAreMarkedDown` |

The last costs least: routers fail over by themselves, and the wrong guess the other way would take every server from every router.
To dial the servers adds nothing, since a cut swallows the dial as a dead machine does, and servers that are killed close their links and are marked down already.
A time limit would turn every long cut of the sequencer into a full outage. With all servers silent, queries are refused or partial whichever way they are listed.
So this one is impossible only with what the store hears today. Routers' reports would mend it, at the price of a new message that can mark every server down; that was not built.

Those of restores and recoveries have their two cases in their own files: [a longer log that returns](longer-log-returns-after-a-recovery.md), [an overruled restore on a wrong date](overruled-restore-undoes-later-changes.md),
[a second restore on a wrong date, and a fresh snapshot of a restored disk](restore-issues-numbers-twice.md), and [a uri that no trail has](refill-commits-a-superseded-uri.md).
