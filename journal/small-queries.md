# Why small queries cost more than at 97b36fe6

The target was no more CPU than 97b36fe6, and it is missed. This entry says where the extra goes.
`tidemark lab bench --binary B --scale 1 --rate 5000 --duration 8s --warmup 3s --unwatched 0.9 --overload` gave this on an idle machine:

| | 97b36fe6 | Later |
| --- | --- | --- |
| Cores of 40 routers | 3.39, 3.21, 3.17 | 3.70, 3.51, 3.47 |
| Cores of 600 stubs | 3.33, 3.30, 3.13 | 3.52, 3.50, 3.34 |
| p50, ms | 0.85, 0.78, 0.77 | 0.89, 0.83, 0.82 |

## The profiles

We ran 97b36fe6 and 0c3df50d at the same time, in small clusters with the same 125 queries a second for each router and 60 changes a second.
`perf record -g -F 4000` sampled all the processes of a role for 12 s. The machine was busy, with a load of 48 to 131 on 32 cores, and each figure is from one run.

With `--scale 0.05 --routers 16 --rate 2000`, a router has one loop and six neighbours, as at full scale. It took 86 ms of CPU a second before, and 94 after.

| Samples in | Before | After | Share of the gap |
| --- | --- | --- | --- |
| The whole router | 58,810 | 64,711 | |
| The event loop, which is the whole path of a query | 43,646 | 44,885 | 21% |
| The scheduler | 2,796 | 4,071 | 22% |
| Serving HTTP, where neighbours' words arrive | 125 | 1,035 | 15% |
| Writing to members | 401 | 1,008 | 10% |
| The feed's loop | 3,529 | 4,018 | 8% |

The rest includes sending words, and the checks of readiness. So a query's own path costs 3% more, and four fifths of the gap is background work.
The extra writes to members are reports of the router's version. The likely cause is that the store now looks at a member's routers beside the news of a commit, finds them
behind, and asks for reports. We did not test that, since it changes how writes are acknowledged.

Stubs took 3 to 6% more. With `--scale 0.075 --routers 3 --rate 375`, their gap was 902 samples on 15,770. The event loop had 533 of those, of which
`judgeTenant` had 193, mostly a write to a map for each request. The links to members had 172. Wake-ups rose by 3% at most.

## What was tried

With `--scale 0.03 --routers 8 --rate 1000`, four builds ran at once. Figures are ms of CPU a second for one process.

| Build | Router | Stub |
| --- | --- | --- |
| 97b36fe6 | 60.6 | 18.9 |
| 0c3df50d | 66.8 | 19.7 |
| Routers' checks leave an idle loop asleep; servers keep no entry for a quick flow that has no name | 67.1 | 19.6 |
| Also, routers' HTTP connections use `netx.Quiet` | 67.3 | 19.8 |

We guessed that neighbours' words cost most by waking the runtime's monitor thread. That was wrong: `netx.Quiet` took ordinary reads and writes from 53 a second to 13, and saved nothing.
Words as frames on a standing connection, and fewer reports to members, remain to be tried. We did not keep `netx.Quiet` there.

Those routers had one loop each. With `--scale 0.075 --routers 3 --rate 375` they have four, and one is kept warm but idle. The checks woke it every 150 ms.
Three builds ran at once for 10 s, at a load of 199:

| Build | Router | Its wake-ups a second | Stub |
| --- | --- | --- | --- |
| 97b36fe6 | 105.1 | 1,086 | 8.9 |
| 0c3df50d | 127.6 | 1,603 | 9.5 |
| With the idle loop asleep, and no entries for quick flows | 116.5 | 1,195 | 9.3 |

We kept both changes. Each acts on one role, so each column shows one alone. The stubs' samples in `judgeTenant` went from 126 to 30.
A loop that is at work or has a query in hand is checked as often as before.
