# The Go client waited out each silent member in turn

**How it showed.** A change's p99 was over 4 s when a zone with two of five members was lost, though another member led after 1.6 s.

**Cause.** The client left a silent member for the next in its list, and doubled its patience. Members of one zone tend to be neighbours there.

**Fix.** It probes all the others, and goes to the first that answers. So does a call that passes a silent member by. [The figures](../members-cost.md#a-lost-zone).

**Test.** `TestTwoSilentMembersCostNoMoreThanOne`.
