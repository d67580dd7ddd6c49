# A store that restarts under its fleet

## The problem

After a loss of power, [the fleet's](separate-machines.md) 2-core members took 10 to 17 s to load their log, and every
router was stale meanwhile. With the servers and writers gone, the same members loaded it in 2.6 to 4.5 s. On one large
machine the whole store came back in 2.3 s, so nothing had pointed here.

## What we tried

The same 2.2 million segments, 600 stubs and 40 routers on 18 machines, under 60 changes a second. The store lost power for 13 s, again
and again, and came back on each build in turn. Seconds from starting the members:

| Build | Until one serves | Until all three do |
| --- | --- | --- |
| Before | 7.6, 9.6, 13.2, 13.6 | 15 to 22 |
| Waiting changes back off | 6.0, 8.0, 9.9 | 15 to 22 |
| That, and new links are held | 5.2, 7.1, 8.6 | 12 to 19 |
| Pieces are read locally, alone | 6.2, 8.1, 8.6 | 10 to 12 |
| Local pieces, and backing off | 5.5, 6.0, 6.3 | 9 to 10 |
| **All three** | **3.8, 4.1, 4.2** | **7 to 9** |

The log grew from 1,000 to 48,000 versions along the way. The last three rows, and the 13.2, had the longer one.

**Our first guess was a stampede,** and there were two. Each waiting change asked the leader again every 10 ms, and hundreds
were waiting. Each server, refused by a loading member, asked again nearly three times a second. We fixed both, expected
the unloaded time, and gained a third.

**A profile then showed the followers half idle,** with the loader waiting in etcd's `LinearizableReadNotify`. The import
had left some 500 large groups in the log, and each was fetched by a quorum read of its own. A quorum read is nearly free
on loopback. Over a network it is a round trip to a leader that is busy with the backlog.

## What we chose

- A piece never changes once written, so a member reads its own copy. Only if some are missing does it ask a quorum,
  which alone can say that they are gone. The list of groups and the head still come from a quorum read.
- A waiting change doubles its pause from 10 to 500 ms, and starts again at once under a new leader: 13 tries in 3 s, not 302.
- A member that is starting holds a new link for up to 1.5 s. That is under the time that routers and servers give one,
  and the link opens the moment that the log is loaded.

On a fresh log, under the failed run's schedule and the harder one, a member served 2.7 and 3.0 s after the start. Checked
with the faults' true times, there was no violation. The fleet with a machine for each node has not been run with this.

A new leader still builds its tables' name indexes as the first changes reach them, which was 47% of its CPU in the next 4 s.
