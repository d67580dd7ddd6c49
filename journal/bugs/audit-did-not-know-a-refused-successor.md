# The audit did not know that a successor on a down server is refused

**Found by** the audit itself, on seed 15004. The fault is the checker's.

**How it showed.** A writer declared a server down. 160 ms later another sent a `replace` that added a new name on that server alone, and got 409. The audit found nothing to bear that out.

**Cause.** [The last-copy rule](../../docs/guarantees.md#the-last-copy) holds a successor to all that it replaces. The checker knew that only for a segment that keeps its name.

**Fix.** It allows the refusal if a `replace` drops a segment that can be queried, and adds one whose servers are all down at that version. The saved record then passes.

**Test.** Three cases of `TestForceIsNeededExactlyToAbandonASegment`. Two of them show that the nearest other refusals are still violations.
