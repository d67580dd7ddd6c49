# A doubted server lifted the budget for hedges

**Found by** `TestRetriesAndHedgesShareOneBudget`, once, on a loaded host: 314 extra requests, where it allows 296.

**Cause.** The request that tries a server after a rest is hedged whatever the budget. But the rule asked only whether the server was doubted, so it held for every late request there.
A doubt ends with a reply, and a server that has only slow requests gives none for seconds. In simulated time, one failure had all of 1,000 slow requests hedged, against a budget of 200.

**Fix.** Only the request that was sent as the trial is exempt.

**What is not shown.** The failed run recorded no reason for its hedges, and six more runs on a loaded host passed. So this is a cause that fits, and may not be the only one.
