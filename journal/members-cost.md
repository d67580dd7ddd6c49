# What a member spends, idle and in a burst

**Problem.** With 3,000 servers an idle member took 0.41 of a core, against a roofline of 0.08. A burst of 1,000 changes a second, of 20 ops each, [still fell behind](overload.md).
And a change's p99 passed 4 s when a zone was lost. No fix could loosen the third promise or the rule for a last copy.

Profiles are from a host at a load average of 180 to 350, so only their shares and counts mean much. The changes were timed together, and not one by one.

## Idle

| A beat cost | Now |
| --- | --- |
| A wake-up of its own, and a second thread's that found nothing to do | Servers beat at 20 moments of each second, by the date. If their clocks disagree, only the saving is lost. On one machine they agree exactly, so that flatters it. |
| A new goroutine to write the echo | The reader writes it. |
| The runtime's monitor, which each ordinary system call wakes | The member's port [skips it](router-cost.md). |
| A copy of the members' addresses | One look-up |

Three members of eight threads and 3,000 stubs, on the busy host. These are cores, in three runs of each build. `ROWS=idle experiments/changes/run.sh` has the same fleet.

| | Before | Now |
| --- | --- | --- |
| The two followers | 0.25 to 0.31 | 0.18 to 0.22 |
| The leader | 0.39, 0.38, 0.36 | 0.27, **0.41**, 0.30 |

**The target of 0.15 is missed.**

What is left of a follower is 40% beats, of which the echo's write is three quarters, and 19% the scheduler. The rest is the members' own talk, which does not grow with the fleet.
The leader also reads heat, and goes over every server for each tick and each revision of the ledger.
An echo for every second beat was not tried: the kernel would acknowledge the beat in a packet of its own, and servers learn of a new leader from echoes.
Heat is not sent in the slots, since the store files it by the second of its arrival, and one slot lies on that boundary.

## The burst

| Cause | Evidence | Now |
| --- | --- | --- |
| Each request to unload went over all servers twice under the roster's lock, and read the clock for each. | By reading. It was only 1% of one profile, in which few unloads were asked for. | The roster knows when the first evidence will be too old, and a beat that takes its word back says so. |
| A request for an abandoned load had every segment weighed, though the answer could not matter. An overloaded store abandons many. | 5% of the leader, taking the lock for each segment | Not weighed |
| A release, an adoption, a summary and a request for an inventory each had a write. | Writes to servers were 13% of the leader. | Past 600 a second, they go with the link's next message, within a second. |
| A change took four turns at the lock, each with two hand-overs. | | Two turns, and no hand-over while the line is empty |
| The wait at the door grew to the writers' patience. Each change then ordered its loads just in time to be abandoned. | 1,875 waited there, and loads took 4 s to confirm. | `busy` after a second |
| The Go client left a busy leader for members that only forward to it. | 56% of the changes in hand had been forwarded. | Other calls stay, and the refused one gives each member two tries. In the next profile 64% were forwarded, so **this gained nothing that we could see**. |
| Changes that the door turned away had been weighed, parsed and worked out first. | 30% of the leader, against 2% for the builder | They are refused unread while the door is crowded. |

This is `experiments/fleet/burst.json` with 150,000 segments and a burst of 39 s, on 32 AMD EPYC cores that ran nothing else. The builds took turns.

| Build | Changes a second in the burst | Their median, ms | Their p99, s | The calm median; p99, ms |
| --- | --- | --- | --- | --- |
| Before | Unfinished after 85 s; 789; 818 | 848; 339 | 20.6; 18.3 | 3.9, 3.6; 22, 19 |
| All but the last fix | 894; 906; 947 | 140; 205; 58 | 11.4; 8.3; 5.3 | 3.6, 3.6, 3.6; 16, 18, 14 |
| All of them, in a later pair of runs | 929; 958 | 193; 42 | 7.1; 2.1 | 4.0, 3.8; 22, 14 |
| Those, and [the lock kept for 100 µs of turns](../experiments/hold-for-turns.patch). Not kept, since the gain is within the noise. | 966; 928 | 29; 53 | 1.6; 6.5 | 3.6, 3.7; 13, 17 |

Every run that finished had all its changes acknowledged, and no violation. The unfinished one waited 46 s for its host's cores.

**With cores of its own the store no longer collapses, but it does not keep up.** It holds the rate for 20 to 30 s, and then does about 550 to 950 a second. That is about when the first grace periods end, and the ledger is at its largest.
We have no profile of that on a quiet machine. On the busy one, 1,100 links' readers waited for a turn at a lock whose turns took 3% of the CPU. Starved further, it fell to 6 changes a second and lost its leader. So a lock for each server is still the next thing to try.

**A change's median did not move.** We had hoped for something from the hand-overs that went. It is still [four round trips and two syncs](path-of-a-change.md).

The 6,000 changes a second beside 1,000 followers were not timed again. On the busy host, the feed's messages were 37% of that leader, and the builder 11%.

## A lost zone

Five members, 96 servers and 100 changes a second, with a zone paused for 10 s, on the busy host.

| Cause | Before | Now |
| --- | --- | --- |
| The zone had the leader and the next member in the client's list. The client took 1.5 s to leave the first, and 3 s to leave the second. | The worst second's p99 was 4.8 s. | It probes the rest at once, and goes to the first that answers. The worst of eight losses was 2.6 s. One of those took the leader and the next member, and gave 2.2. |
| Until the zone was marked down, each change that named one of its servers waited for the next tick. | A median of 82 to 114 ms, for 3 s | 9 to 15 ms |

The first fix did nothing at first: 4.6 s. A call that began during the probes passed the silent member by, and took every other call with it to the next.
About 2.2 s stays. A silent router holds writers for 1.7 s, as the third promise needs, and a server is quiet after 2 s.

## Saves of `holder.json`

[We had guessed](cost-of-the-rules.md) that these made a change's p99 worse. Thirty stubs did all save within two seconds of each other, a minute after they had started, and the file was 15 KB against f8c79249's 4.
Each now draws its wait, from half a minute to a whole. That fits the guess, but does not prove it: the p99 at 30,000 queries a second was not measured again.
