# Where the time goes

## The question for separate machines

[The last run](five-times-the-fleet.md) failed 4.7% of 100,000 queries a second with no fault, and could not say why. One machine cannot answer that: it has no network, and the fleet needs about 150 cores.

1. At the reference size, on 25 machines: where does a query's wait go, what do the machines do meanwhile, and at what rate does a machine of routers give out?
2. With machines sized by that answer, does five times the fleet hold 100,000 a second, and through faults?
