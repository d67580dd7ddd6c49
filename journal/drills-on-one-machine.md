# The drills on a machine of their own

**Problem.** The figures in the entries on sick nodes came from a host with a load average of 140 to 900, so no miss could be told from noise.

**Method.** Commit 44e55ba2, on 32 cores that ran nothing else. Five or six `lab bench --drill` runs went side by side, at a load average of 16 to 29, so tails still have some noise.
Most had `--scale 0.05 --routers 6 --rate 1500 --changes 60 --server-flags "--work reference"`. The tenants' had `--scale 0.02 --routers 3 --rate 600 --changes 60`, and `stalls` had `--segments 4000 --rate 100 --changes 20`.
Seeds were drawn at random: 71011, 91186 and 61840 down to `all-silent`, and 67165, 70665 and 80005 below it. The host took the most from the first of them.

| Drill | Measure | Three runs | The checker's violations |
| --- | --- | --- | --- |
| `leader-link` | Seconds to a new leader; 3 allowed | 1.5, 1.5, 1.5 | |
| `leader-disk` | The same | 1.4, 1.3, 1.9 | |
| `leader-cpu` | The same | 1.4, 1.3, 1.3 | |
| `zone-killed` | Longest change that did not need the zone, 3 s allowed; worst second's p99 over the calm one, 2 allowed | 2.0, 2.3, 2.1; 1.6, 1.5, 1.9 | 0, **702**, 0 |
| `zone-silent` | The same | 1.7, 1.8, 1.8; **2.2**, 1.7, 1.8. One answer of the first run was **incomplete** | |
| `zone-killed-local` | The same | 2.4, 2.1, 2.0; 1.9, **2.9**, 1.5 | 0, **368**, 0 |
| `zone-silent-local` | The same | 1.7, 1.8, 1.7; **2.8, 3.0, 2.5**. One answer of the first run was **incomplete** | |
| `loads-hang` | Longest change; 1 s allowed | 0.55, 0.65, 0.60 | |
| `loads-hang-strict` | The same | 0.65, 0.65, 0.65 | |
| `loads-hang-zone` | The same | 0.66, 0.64, 0.65. One query of the first run was **refused** | **2**, 0, 0 |
| `loads-hang-single` | The same | 0.63, 0.65, 0.65 | |
| `servers-lose-store`, `servers-lose-leader` | Queries refused | None | |
| `all-silent` | Seconds until all are down; 5 allowed | 4.2, 4.3, 4.3 | |
| `server-link`, `servers-power`, `engine-fails`, `stalls` | Their targets | All met | |
| `fatal-query` | Workers killed by five queries | **6**, 5, **6** | |
| `router-loses-servers` | Seconds until it is out; 2 allowed | 1.6, 1.5, 1.5 | |
| `router-cpu` | The same | 1.5, 1.0, 1.0 | |
| `router-far` | The same, but from the fault and not from its first held query | 5.2, 5.1, 5.2 | |
| `routers-lose-servers` | Routers out | None | |
| `only-routers-left` | The same | None | **57, 1, 24** |
| `all-disks` | New leaders | None | **46**, 0, 0 |
| `slow-tenant` | Others' p99 over theirs alone; 1.5 allowed | **2.7, 2.2, 3.2**. Only 2, 3 and 1 of the tenant's own 80 queries were answered | |
| `slow-tenant-narrow` | The same | 1.4, 1.2, **1.7** | |

`router-narrow`, `routers-far` and the drills of heat were not run here.

**Violations.** Only their counts were kept. `zone-killed` with seed 91186 was run again, and had 718, all `unexplained`. The five that it printed were 429s on one table,
to the checker's probes, after the traffic had ended. None of the traffic's queries was refused. Why that table's servers were full was not traced, nor were the other runs' violations.

**What changed our minds.** We had blamed the host for the misses under `prefer_zone=local`, and for `only-routers-left`. Both remain without it.

**The sixth worker.** In a later run of `fatal-query` that lost six, the engine logged each crash. One request came twice, 0.7 ms apart, which is too soon for a hedge.
That fits the router's second try of a segment's only replica, which counts against the retry budget and which the drill does not allow for. The router's side was not logged, so this is inferred.
