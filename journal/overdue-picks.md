# Passing over a server whose loads hang

**Problem.** With one of nine servers hung in its loads, a third of adds took 8 s in model-run fault tests. The server sent its heartbeats, so the store went on picking it, and waited it out each time.

| Option | Outcome |
| --- | --- |
| Order a spare replica for every add | Not built. It wastes a copy each time. |
| Pick again after a fixed time | Not built. When loads are all slow, it doubles them. |
| Commit without the late replica | Alone, it leaves a third of new segments short. It is kept for when no other server qualifies. |
| **Pick again when the segment's other replicas show that the load is quick** | Chosen. [The rule](../internal/store/servers/README.md#a-pick-that-is-overdue) has the details. |

The figures 0.4 s, four times and 10 s are judgements. No others were measured. Most of the other replicas must have loaded, since one alone may have had the data already.
A shunned server still goes before one in a zone that has a replica, so that a slow load never costs a segment a zone.
The second pick is waited for in full, or each repeat of a large add would start on new servers. Only the last run below had that rule.

`lab bench --scale 0.05 --routers 6 --rate 1500 --changes 60 --server-flags "--work reference" --drill loads-hang --seed N`. Six servers in turn take 3 s over a load. The target is 1 s.
**The host was busy** with other work, on 32 cores.

| Seed | Load average | Changes' p99 | Longest change |
| --- | --- | --- | --- |
| 3711, before | 272 | 3.4 s | **3.7 s** |
| 3711 | 272 | 1.4 s | **2.8 s** |
| 3722 | 156 | 0.16 s | 0.67 s |
| 3733 | 107 | 0.09 s | 0.65 s |
| 3744 | 118 | 0.06 s | 0.66 s |

In the miss, the median query took 239 ms and the p99 1.8 s. Sound servers' loads were probably slow too, and the rule waits four times as long as those. That was not traced.

**A wrong guess.** The first drill hung one server of 30 and judged the p99, which was 0.11 s (seed 3701). Under 1% of changes can have met the fault, so that showed nothing. It now judges the longest change.

**What was missed.** An only replica had nothing to be compared with until its table had had a picked load in this term. With two of three picks hung, the loads looked slow. Both waited for the confirm timeout.
When all loads turn slow at once, a table with one replica wastes a copy for each add, until the first slow load ends.

**What a second test found.** The rule took a segment's replicas to be interchangeable, and a model that tested it found two kinds that are not. One server took 2 s over each load.
Under `require_zone=local` the add committed with no online replica in that server's zone. Under `strict_groups` the next add went to a third server, which left the partition whole on only one.
Both were made to wait for the server, up to the confirm timeout.

## Turning the burden round

The rule asked for proof that the load is quick. It now asks for a sign that it is slow: a pick is overdue unless even the quickest load like it took a quarter as long. That closes both misses.

- When one replica had the data already, the other two are now picked again in vain, and shunned for 10 s. That cannot be told from two that hang.
- A table's first slow, only replica of a term wastes one copy. Its server is not shunned, since nothing speaks against it. Otherwise each repeat of a long add would start on new servers.
- A segment whose picks all hang still looks like large data, and is waited for.

The two kinds of table need less than a wait. Under `require_zone=local` another server of the same zone will do, and the change waits only if there is none.
Under `strict_groups` the harm came from the next add, which left out the late server. It now lists that server too, so the partition is whole there again once the loads end.
Before this, `loads-hang-zone` had a longest change of 3.06 s (seed 4101, load average 32). [Losing a zone](losing-a-zone.md) has the runs since.

The first `loads-hang-strict` sent 60,000 queries, and its check was stopped after nine minutes: the checker reads a whole partition for each segment. It then sent ten a second, until [the checker was mended](losing-a-zone.md#the-strict-drills).

## Repeats

A model that tested the turned rule gave three picks loads of 3.1, 3.9 and 4 s, and the other servers 8 s. The Go client sent the add again after 3 s, so the first load seemed to take 0.1 s, and the other two were thrown away.
The add took 8.6 s, and had one online replica. Loads are now timed from the change's first attempt: 4.3 s, and three.

When the two servers of a strict partition hang in turn for 3 s, every second add waits that out, since no server would have the partition whole. The query after each add was complete.
