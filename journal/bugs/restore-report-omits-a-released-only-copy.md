# A restore's report omitted a segment whose only copy was released

**Found by** an independent, model-run test of the operator's tools. An acknowledged segment was lost, and the report named nothing.

It has one account with [the report's other faults](restore-report-omits-disagreements.md).
