# Queries were cut until servers with room refused them

Found by the project's own earlier runs, and reproduced by an independent, model-run test of refusals and shared runs. Three servers took 60 ms for a
request of any size, and a fourth 2 ms for its one segment. At a third of capacity, 6 to 17% got 429.

**Cause.** The quick server's small request made segments look costly. The plain means that should have vetoed the cut cap the fixed cost at 10 ms,
and each piece that took 60 ms raised their bound on a segment, so cutting fed itself.

**Fix.** Each kind also keeps uncapped means of its small and its large requests. Their slope bounds a segment's cost, and their intercept a
request's. Useless pieces flatten that line, and so end the cutting.

**Test.** `TestRequestsThatTakeAsLongAtAnySizeAreNotCutForOneQuickServer` in `scatter`.

**Cost.** On the path of queries: a few multiplications for each sampled reply and each assignment. The means move by a twentieth a request, so a kind
whose segments turn costly is cut a little later.
