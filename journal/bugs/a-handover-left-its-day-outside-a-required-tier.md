# A handover left its day outside a required tier

**Found by** an independent, model-run tester.

**How it showed.** A swap or a handover put a day in a history that requires the cold tier, on hot servers. It needed no `force`, and every query of that day was then refused.

**Cause.** New segments were held to the rule of the last usable replica only against those that went from their own table.

**Fix.** A segment that takes the place of the other half's needs a replica that its table's requirement allows.

**Test.** `TestAHandoverLeavesItsTimeWithAReplicaThatRoutersMayAsk`.

**Cost.** The operator moves the source's segments to allowed servers before the swap.
