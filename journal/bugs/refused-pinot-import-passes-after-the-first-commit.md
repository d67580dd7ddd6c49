# The refusal of a remade Pinot stream ended at its first commit

**Found by** an independent, model-run test of the fixes to the Pinot import.

**How it showed.** A joined table's stream was made again, and its import was refused. The next import, after a commit, passed and kept the old stream's `whole_from`. The history's last day was complete with 0 of 1,000 rows.

**Cause.** The importer took a stream for new only while it had nothing but consuming segments. A refused import writes nothing, so nothing outlasted the commit.
[The store's own check](reimport-keeps-whole-from-before-the-live-half-starts.md) catches this where ranges prove the hole. One late row in the first commit hid it.

**Fix.** Pinot numbers each partition's segments from 0, and names them by the minute of their making. A stored segment that was made before its partition's segment 0 is of an earlier stream.
The import is then refused until the operator has stated `whole_from` for this one. The command of a refusal from before the commit still counts.

**Considered.** A mark that the refused import leaves in the store. It would miss a stream that commits between two imports, and a refusal would change a version.

**Tests.** `TestAnImportedBoundaryFollowsTheStream`, cases "consuming" and "sealed". Case "halfpushed" follows the refusal's advice over a day that was half pushed, and reads that day after each step.

**Later.** That missed a stream whose segments 0 had expired. The rule now takes the first segment that a partition still has, and stored ones with no lower number. Case "expired" shows it.

**Limit.** Names show nothing once Pinot has dropped the new stream's segments past the old one's last number, or if a table is made twice in one minute. Only the store's check then applies.
That refuses a late row's segment if the old stream's rows ended before the boundary, and passes it if they reached that far. `TestARemadePinotStreamThatHasDroppedItsEarlySegmentsHidesNoRows` in `test/cli` is expected to fail.

**Cost.** The import of a joined table's stream reads the store's placement once more. Not timed.
