# A restore offered staged and replaced segments as orphans to add

**Found by** an independent, model-run test of the operator's tools. Adding them, as the manual said, counted rows twice.

It has one account with [the report's other faults](restore-report-omits-disagreements.md).
