# A revert joined halves that had changed

**Found by** an independent, model-run test of reverts, in three forms. In each, the revert of a switch of `live_table` passed without `force`, and complete answers lacked rows of the history.

| Since the switch | Cause | Fix |
| --- | --- | --- |
| The old live table got a late row, and there was no `whole_from` | Only a revert that restored the setting was checked. | Any is, unless there is neither the setting nor a lag. |
| A day was pushed that the old live table lacks, or the boundary was fixed | Only the live table counted. | So do the history and the boundary's settings. |
| The old live table lost rows while the revert waited for servers | The check ran before the wait, and `if_version` guarded only what ops name. | A revert's change rests on the contents of each half that it names. One that sets `whole_from` names the live table. |

**Tests.** `TestARevertRejoinsNoHalvesThatHaveChanged` and `TestARevertRejoinsNoLiveTableThatChangesWhileItLoads`.

**Cost.** Once a writer has changed either half, as any commit does, such a revert needs `force`. The refusal says to set the halves by hand.

**Not followed.** The check of a revert that refills an empty live half also runs only before the wait.
