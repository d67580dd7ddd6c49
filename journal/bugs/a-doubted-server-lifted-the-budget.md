# A doubted server lifted the budget for hedges

**Found by** `TestRetriesAndHedgesShareOneBudget`, once, on a loaded host: 314 extra requests, where it allows 296.

**Cause.** The request that tries a server after a rest is hedged whatever the budget. But the rule asked only whether the server was doubted, so it held for every late request there.
A doubt ends with a reply, and a server that has only slow requests gives none for seconds. In simulated time, one failure had all of 1,000 slow requests hedged, against a budget of 200.

**Fix.** Only the request that was sent as the trial is exempt.

**Reproducing it.** Busy cores alone did not, in six runs. Pausing the test's servers at random for 30 to 300 ms did: 2 of 12 runs failed, with 38 and 124 such hedges. With the fix, none of 30 failed.
