# A query that shared a run was answered 400 ms after its timeout

Found by an independent, model-run test of refusals and shared runs. Ten identical queries with `allow_partial` met a stuck server.

**Cause.** Such a joiner had no timer, and could join a run that began up to a sixteenth of the timeout after it. A query that gathered joiners could
also wait past its deadline.

**Fix.** On its second try a joiner has a timer, and then gives its first answer. With no answer in hand, it joins only a run that began within 5 ms
of it. A query gathers for a sixteenth of the time that it has left.

**Test.** `TestNoQueryWaitsForAnotherRunPastItsOwnDeadline` in `router`, with all three.

**Cost.** A query with `allow_partial` that has waited for its turn shares a run less often.
