# Counting each segment once

## The problem

A server's reply is a sum over the segments that it was asked for. It cannot be taken apart, and an embedding engine's
results are no more divisible. Yet a query may ask for one segment several times: a server fails, lacks some of what it
was asked, or is late and gets hedged. The other replicas rarely line up with the first, so one request's hedge can be
five requests to five servers, each of which may fail in turn.

## Options

| Design | Why not, or why |
| --- | --- |
| Mark each segment as its reply arrives, and skip repeats | Needs a result for each segment. A late reply that overlaps a counted hedge in half its segments can be neither added nor dropped. Not built. |
| Hedge only to a server that has the whole request | Simple, and right with replica groups. Without groups there is almost never such a server, so a paused server would fail queries. Not built. |
| **A forest of requests** | Each request is covered by its own reply or by all of its children, never a mix. Results are held until the end, and only the winning side of each race counts. |

The forest is `scatter/tree.go`. A request's own counted reply, its live children and the ids that found no other
replica always partition its ids. A failure turns hedges that are already under way into the retry, at no cost.

It is a state machine with time and replies as inputs. The blocking `Do` and the router's event loop are both thin
drivers, and a property test plays servers that reply, lack, fail, repeat themselves or stay silent in any order while
versions change.

## What went wrong

- **The blocking driver panicked whenever a hedge won.** The losing `Send` still reads its ids, so `Drive` let go of the
  plans as it returned, and the verdict then read them. The property test drives the machine by hand and never ran that
  line; the first `demo` did. The ids are now given up at the next start.
- **Failing was expensive.** On separate machines, with every server off for 2 s, routers at only 375 queries a second
  refused for overload. Each failed request dialled at once, allocated a planner's workspace, and tried its last server
  twice; then the query began again up to twice, because at 60 changes a second there is always a newer version. Now
  dials back off, all plans on a loop share one workspace, only a sole replica gets a second try, and a query restarts
  only if a server lacked segments or is listed differently in the newer version.
- **A late restart made an answer worse.** The audit (seed 335561) caught a partial answer that lacked 47 segments, 18 of them with a
  sound replica. Its query had waited on one segment's only server, which failed under 10 ms before the deadline. By the record's times it then began
  again, gave up its replies, and met a server that had just been cut off. A restart now needs a third of the timeout, and
  shares what is left among the replicas. That binds queries that allow no partial answer too, whose refusal would otherwise name sound segments. Keeping the first attempt to fall back on would also save the few queries that a later restart
  could complete, but holds two versions' plans and results, and was not built.
- The first test of the hedge budget made one request in ten late by waiting for the hedge each time. The delay follows
  the 95th percentile, so it chased the test upwards until the requests became unbudgeted retries. That is the intended
  behaviour for servers that really are that slow; the test now makes one in 25 late.

## Judging last

`Outcome` reads the age of the pinned view when it is called, and the router calls it after writing any plan, in the
same turn as the reply. Taking a fresher proof from the current view would be wrong whenever the version has moved.
