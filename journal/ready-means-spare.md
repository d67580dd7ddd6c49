# A server is ready when another can be spared

**Problem.** A rolling restart takes `/readyz` as leave to stop the next server. A server that returned stopped waiting after a minute in which no load showed progress.
So a load that [was silent](bugs/server-is-ready-during-a-long-load.md) or [kept failing](bugs/server-is-ready-after-a-failed-load.md) let the restart stop a segment's last replica.
The server lacked one fact, which only the store has: whether the segment can do without it.

| Option | Outcome |
| --- | --- |
| A longer patience | Not built. A silent load looks just like a hung one, so any limit only moves the line. |
| Wait for as long as any load runs | Tried earlier. One hung load holds up every restart for good, even with two other replicas. |
| **The store names an awaited replica whose segment has no copy to spare, and the server waits for that without limit** | Chosen. The word is a text in a message that there was already, so either build can ignore it. |

Three details follow from the rule.

- **The need can return.** With three replicas, a server that has stopped waiting is unready again while one of the other two is away. Only "nothing is awaited" is final, so later orders never count.
- **A replica that is down still shows a need.** If only running ones did, the only holder could return, pass its probe and be stopped again before the waiting server had heard. With no other replica online at all, a stop takes nothing away, and the minute applies.
- **The search is bounded.** A wiped server may await 60,000 replicas, and a look-up took about 9 µs on a busy host. All of them on each tick would hold the roster's lock for half a second.
  So only the search at a session's start is unbounded, and it stops at the first that is needed. Later it looks at 256 a tick at most. A new need among so many can take a minute to be noticed.

**Cost.** With two replicas, a load that never succeeds holds up a rolling restart until somebody mends, moves or drops that replica. `/v1/status` names it. We had turned the rule down for this, but the other choice is to refuse that segment's queries.

**Tests.** `needed_test.go` in the roster, in simulated time. The seven tests of the patience itself now have a third server, since with two it never runs out.
