# Random fault runs after the fixes

Every run is listed. They were made at e975ac9, four at a time on one machine of 32 cores, beside other tests. Two commits followed: one to restores, and one that undid a fix to the cutting of queries.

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
