# Staged lines that named no servers undid a move

**Found by** an independent, model-run test of imports and reverts.

**How it showed.** A large import gave segments new content, in lines with no servers. While it was staged, an operator moved a segment off a server, drained that
server, and switched another replica off. At the switch the segment was back on the drained server alone, and the replica was on again.

**Cause.** Such a line takes the servers that its segment has when it is staged. A later change of replicas is not carried over to other data under the same name.

**Fix.** The import remembers which segments such lines replace. Before the switch it stages again, on their present servers, those that writers have moved.
The switch names the tables that have such lines, and the sequencer refuses it if a writer has moved anything in them since. The import then goes round again.

**Test.** `TestStagedLinesThatNameNoServersKeepThoseOfTheSwitch`.

**Not chosen.** Counting a move as overtaking the line: one repair by the balancer would defeat the whole import. Carrying the move over in the sequencer: a staged segment
does not say whether its line named servers, and one that did is set as the file has it.

**What that broke.** Steady moves overtook the switch in every round, and the import stopped after 20. So once a switch has lost three rounds, the sequencer refuses writers' moves in those
tables with 503 `busy`, until the switch commits or its job has been silent for 5 s. `TestALargeImportOfLinesWithNoServersOutlastsMoves` shows it.

**Cost.** Moved segments load twice. Moves, the balancer's repairs among them, may wait for one round of those loads. A leader of the earlier release does not make the last check.
