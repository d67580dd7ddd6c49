# Stale without a lease

## The problem

A router that hears nothing for 1.5 s counts as cut off, and answers, so that an outage of the store stops no query. It marked those answers `stale` only from an age of 10 s.
A narrow link under TLS, or a cut that has just healed for a far router, brings nothing for that long while the store goes on acknowledging changes.
Answers were then complete, unmarked, and without a change that was due: 24 to 43 in a row at 2 to 10 KB a second, and after 3 of 16 heals at a round trip of 400 ms.

Four files of the follower guess from the timing of packets whether a silence hides a change. [No timing can tell](bugs/a-trickle-passed-for-a-cut.md#what-no-router-can-tell), so each guess left a case.

## Options

| Option | Result |
| --- | --- |
| More guesses: count bytes below TLS, keep silent sessions longer | Moves the threshold. A link that brings nothing still gives unmarked answers. |
| Hold every query that has no lease | Right, but an outage of the store stops all queries, which promise 4 forbids. |
| Mark every answer with no lease, and delete the guesses (debts, backlogs, late frames, pauses) | A trial took out 375 lines, and passed 2,000 simulated schedules. But a router that was connected while a change came due, and is then cut off, would answer without it. Promise 3 says that it does not, marked or not. |
| **Mark every answer with no lease, and keep the holds** | No unmarked answer lacks a due change, on any link, and no promise is narrower. The guesses now choose only between a hold and a marked answer. |

The last won. It removes the two guesses that only chose between a marked and an unmarked answer.
The holds that outlast an outage for no good reason stay open: they are the cases in which promises 3 and 4 ask opposite things of the same inputs.

## Details that mattered

- The lease is judged when a query takes its view. If it were judged as the answer is sent, every query of over 2 s would be stale.
- A named version goes by age to decide that the store is out of reach. By the mark it would get `no_lease` 2 s into an election.
- A follower that answers no queries has no lease, and so no mark. The balancer would otherwise stop at each hiccup.
- A survey from a store that has lost the follower's history renews no lease: its numbers may be of other changes.
- The marked view is a twin of the published one. My first twin had no status, and the task that saves checkpoints crashed the router on it 2 s into any outage. The tests on real processes showed that at once; those of the package had no folder, and now one has.

## The checkers

The lab and the audit now demand the mark on any answer that lacks a change acknowledged 2 s before its query, with no excuse for a fault.
A stale answer no longer excuses a missing segment under an age of 10 s. One excuse is new: an election can outlast a lease, so a member's fault explains a stale answer of an age from 2 to 10 s.

## Cost

Answers are `stale` from 2 s into an outage or a long election, not 10, and SQL clients get their `WARNING` that soon. The alerts go by age, and fire when they did.
Each published view has one more small allocation. `Feed.View` still reads the clock once.
