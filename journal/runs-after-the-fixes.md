# Random fault runs after the fixes

Every run is listed.

## The first ten

They were made at e975ac9, four at a time on one machine of 32 cores, beside other tests. Two commits followed: one to restores, and one that undid a fix to the cutting of queries.

| Run | Seeds | Result |
| --- | --- | --- |
| `go run ./test/audit -for 110s` | 11004 | Passed |
| With `-analysts engine`; and `-tls` too | 11001; 11005 | Passed |
| With `-balancer -swaps` | 11002 | Passed |
| With `-analysts stubs` | 11003 | Passed |
| `tidemark lab bench --faults 40 --duration 100s --segments 4000 --rate 100 --changes 20` | 11012, 11013 | Passed |
| The same | 11011 | **One violation** |
| With `--heat drift,period=20s --server-flags "--work reference,request=7ms,segment=5us --load-delay 40ms"` | 11014 | Passed |
| The same | 11015 | **Two violations** |

No run had a wrong row or a lost change. Neither failure has been traced for certain.

- **11011.** At 84 s a version listed one replica of server-002 offline, and that server had no fault then. It is a sidecar. Earlier in the run its engine had lost its data, it had lost its own folder, and the store had been restored twice. [A gap in its progress](bugs/handover-leaves-a-gap-in-progress.md) is the likely cause.
- **11015.** Two misses had no fault to explain them. The first was a 429, the kind that failed these runs at a98e576.

## The next ten

These were made at 31703c58, in the same way, on a machine whose load was 60 to 90. A few small fixes to orphans, imports and reverts followed.

| Run | Seeds | Result |
| --- | --- | --- |
| The audit: plain; `-analysts engine`; that and `-tls`; `-balancer -swaps`; `-analysts stubs` | 12004; 12001; 12005; 12002; 12003 | Passed |
| The lab's combined run | 12011, 12012, 12013 | Passed |
| The same under moving heat | 12014, 12015 | Passed |

A recorder and checker that a model wrote from the list of promises ran 13 times at c780667: 419,000 answers, 38,000 changes and 745 faults, with no wrong row and no lost change. With its probes,
83 promises held, 109 held in the part that it could try, 5 were broken and 11 were not checked. The bugs behind those five were then worked on, and [each has an account](README.md#bugs).
One more run at 31703c58, of 41,607 answers under 46 faults of the store, was clean.

## The last ten

These were made at c6d0f388, three at a time beside the scripts of the first 120 bugs. Only the SQLite example, the audit's checker and pages changed afterwards.

| Run | Seeds | Result |
| --- | --- | --- |
| The audit: `-analysts engine`; that and `-tls`; `-balancer -swaps`; `-analysts stubs` | 15001; 15005; 15002; 15003 | Passed |
| The audit, plain | 15004 | **One violation**, which was [the checker's](bugs/audit-did-not-know-a-refused-successor.md) |
| The lab's combined run | 15011, 15012, 15013 | Passed |
| The same under moving heat | 15014, 15015 | **Eight and six violations** |

No run had a wrong row or a lost change. The heat runs' violations were all 429s, nearly all within one fifth of a second in each run. Those that were read named a full server, while engines elsewhere were stalled or had just returned.
They were not traced. To look for a regression, both seeds were run once more with this build and once with 3490f6c4. All four passed, which shows only that the failure is intermittent. Seed 11015 above failed in the same way.

A second recorder and checker, also written by a model, ran 14 times at e14cb42d: 294,000 answers, 23,600 changes and 570 faults. No acknowledged change was lost. Its only wrong rows came from [a second commit](bugs/second-commit-under-the-same-name-doubles-rows.md).
Of 208 promises, 44 held, 76 held in part, 6 were broken and 82 were not checked.

At c6d0f388 it ran three more times, with 57,000 answers and 100 faults, and found no wrong row or lost change. One of those runs broke two promises:

- Three queries timed out after the faults had ended. They look like [those that are cut in vain](bugs/flat-queries-are-cut-after-narrow-ones.md).
- Two read a replica that lagged. In the one that was read, its engine had just been restarted, and the answer's `progress` showed the lag.
