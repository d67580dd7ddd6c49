# A run that was being stopped looked like a collapse

**Found by** one run of `peers mixed`, in which 208,861 of 228,758 statements failed within 3 s, and nothing more was measured. Its error text was lost.

**Cause, by inference.** It was in the benchmark. After a signal, `peers` stopped the cluster while its load went on, and printed that load's failures as a result.
The next run of that day was cut short by a time limit too. This one also had to write the rows, so it would have met the limit sooner.

**Evidence.** A time limit that was made to fall in the same step, on 300,000 rows, gave 33,922 failures of 38,922, and 4,163 of 10,768: closed and refused connections. Nothing more was measured in those either.
With no such limit, the same seed at full size had no failure in that step, and nor had [four other runs](../whole-dashboards.md#the-mix).

**Wrong guesses.** Cold servers, a crash, and hedges that feed an overload. Partial results were off.

**Fix.** A measurement reports nothing once `peers` has begun to stop.

**Test.** By hand only: one run with the same signal printed just `interrupted`.
