# A store starts from a shortened log

**Found by** an independent, model-run test of a fix.

**How it showed.** All three members restarted: one behind, one empty, and one whose raft log had been shortened by damage. In four runs of four the store started without an acknowledged change. In 31564537 the members diverge instead.

**Cause.** A member now reports such a log as damaged, but only `recover` heeds that. The comparison at a start does not.

**Fix.** None has been tried. It is open.

**Test.** None yet.

**Cost.** None.
