# A router on a trickling link answers without a due change

**Found by** a model-run tester of [the slack](../the-slowest-router.md#what-queries-saw), in simulated time.

**How it showed.** A link dropped to 1,000 bytes a second during a backlog. In 2 runs of 20, answers that were marked stale briefly lacked a change that was due. **That is still seen,** though three gaps beside it are closed.

**Cause.** We traced one such run. Times are from the acknowledgement of version 219, which the follower lacks throughout.

| Seconds | The follower |
| --- | --- |
| 0.9 | Is told by a survey that 219 is acknowledged. |
| 1.1 | Gets its last answer, which is 43 ms too soon to make a debt of any version. |
| 1.3 | Gets its last whole frame of the log. |
| 1.5 | Holds queries, as its lease ends. |
| 1.8, 1.9 | Changes its source twice. |
| 2.7 | Takes no note of 1,400 bytes of a long frame, from the source that it left. |
| 2.8 | Counts as cut off, and **answers.** 28 ms later another survey makes a debt, and it holds again. |

That trace, and one at 200 bytes a second, led to three gaps. In each the follower could have known, and a script shows it answering without a due change.

| Gap | Fix |
| --- | --- |
| A frame counted as long only from its second packet. | The session says when its bytes stop within a frame. The first packet is contact, and can be [late](stretched-link-then-cut.md). |
| Only answers made a debt, and they queue behind the log. | The log makes one too, of a version that a survey named. |
| Late frames counted only if one session had had no gap of 1.5 s. Three sessions take turns on a slow link, so each had one. | The gaps of all sessions together count too, if no member's frames are timely. |

The log makes no debt of what only a proof named. That may be a large change whose writer still waits, and a lost quorum would then hold its router.

**Cost.** A backlog that is already past a cut looks the same. So an outage holds a router that knows that it lacks an acknowledged change, if the log goes on arriving for 1.2 s without it.
A sound router asks for no survey, and gets no bytes from a store that is down, so an outage holds it no more than before.

## What is still open

We first took those gaps for the cause, and were wrong. At 1,000 bytes a second, with a drop each 16 ms, 3 runs of 24 lacked a due change before, and 4 of 28 with them closed. Two other batches after had 2 of 3 and 5 of 16, for 40 ms at most. One of those answers was not marked stale, which we did not trace.
We read three traces. In each the last frame came 0.95 s after the acknowledgement, and the next one 1.55 s later. Between them came a packet that had no effect, from a source that the follower had left.
By reading, it had hung up on that source, as it does before it tries a third. The simulated link still hands over such a packet and a real socket would not, so to count it would only have fooled the test.

So the follower hears nothing for over 1.5 s, but partly by its own doing. To keep a silent source's session until 2 s have passed might close this at 1,000 bytes a second. We have not tried it.

## What no router can tell

Take two runs that are alike until some moment. In one the store stops then. In the other it acknowledges a small change, and the link slows so that the next packet takes 3 s.
The router has the same inputs in both for those 3 s, so it does the same. It must answer in the first, so it answers in the second, where the change is due after 2 s.
A longer wait than 1.5 s only moves that limit, and would hold queries in every outage, since the lease ends at 2 s. Only writers that wait for every router could close it, and a router that is cut off would then stop them.

Bursts at 200 and 300 bytes a second show this in every run, for seconds. Each of six traces had over 1.5 s with no byte at all. At 200 the answers were at first not marked stale. Under TLS the router sees only whole records, which we did not simulate.

Answers with no proof are not contact, since a member with no quorum sends them too. Nor are surveys and requests for a report. They hold queries only once they are late.

**Tests.** Four scripts in `internal/feed/follower/trickle_test.go` fail without the fix, and two more hold the other side. `TestOnePacketOfALongFrameKeepsTheLeaseBinding` runs the real session against a simulated store.
