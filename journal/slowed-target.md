# The whole target, slowed down on one machine

## Problem

A run of [the whole target](where-the-time-goes.md) takes 220 machines. We wanted to try a build at that size first, on one.

`experiments/fleet/slowed.json` keeps the 3,000 servers, 20 million segments, five members, 1,000 changes a second and all seven faults. It has a tenth of the queries and ten times the work, so servers have the same load.
It has six routers, since each takes 1.3 GiB. It needs about 40 GiB of memory and 12 GB of disk.

```sh
tidemark lab fleet local experiments/fleet/slowed.json FOLDER whole --lead 20s
```

## The first run

At a0740e28, beside builds and stress tests that took over half of the 32 cores. **It shows safety under starvation, and nothing about waits.**

There was no violation in 3.8 million answers, 131,065 acknowledged changes and 293 million segments in receipts. About half of the queries missed, nearly all at overloaded routers, and 268,409 changes were never acknowledged.
The store did not work off its backlog. The import took 234 s.
