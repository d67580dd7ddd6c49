# What a route costs

## The problem

`POST /v1/route` should give 15,000 plans a second on one core at a p99 of 10 ms, which leaves 67 µs for each. It took 59 to 66 µs
on a busy machine, so it queued or shed on every shape but `groups`. A reply names about 160 segments, in about 7 KB.

Figures are from `experiments/querypath` (`'at route=true rate=15000'`, 3 to 6 s, every answer checked), with the router on one core, the
rest on ten, and other work on the machine's other cores. A core's speed changed by up to half between runs, so builds alternated.

## The profile

| µs a route | `random`, before | After | `wide`, before | After |
| --- | --- | --- | --- | --- |
| Writing the plan | 22 | 13 | 23 | 14 |
| Planning | 13 | 16 | 14 | 10 |
| `sendto` | 22 | 12 | 16 | 13 |
| The whole process | 63 | 52 to 55 | 62 to 64 | 47 to 48 |

Planning did not change, so that row shows the noise. Each column is one profile. The runs from before were saturated, and refused some.

I expected JSON to be the cost. It was cache misses: a name is a template and a record in its leaf, the scan touches neither, and
they were read one name after another. The second surprise was garbage. [The output buffers](router-memory.md) allocated 180 MB in
four seconds, and on this virtual machine a fresh page costs a fault in the host too.

## Designs

These were raced with no sockets, on 50,000 queries of the mix over a whole fleet. The figures are for `groups`, `wide`, `random` and `overlap`.

| Design | µs for a plan's names | Kept |
| --- | --- | --- |
| Load every run's names first, so that the misses overlap; then write a server's names in one call, and count escapes eight bytes at a time | 5.7, 8.6, 8.2, 7.4 | |
| **That, walking the runs in place of searching them, and counting quotes with `bytes.Count`** (1c21378) | 4.7, 7.2, 6.7, 6.8 | yes |
| A second copy of the template's expansion with no bounds checks (not committed) | 4.6, 6.9, 6.6, 6.8 | no |
| Huge pages for the heap (not committed) | 4.9, 7.9, 7.2, 7.6 | no |

Two more were thought through and not built. Writing each answer at once from one buffer saves the pool, but answers that leave
together wake their client once. Sending routes of over 2,500 segments to the lane for large queries would lower the p99 by making
just those late, and the limit covers them.

## Under TLS

A connection kept its buffer for encrypted bytes only up to 8 KB, so every larger reply grew a new one, a record at a time. It now
comes from the loop's pool (118fdd5). At 10,000 routes a second on `groups`, three runs each:

| | µs a route | p99 | Peak resident size |
| --- | --- | --- | --- |
| Before | 66 to 72 | 14 ms; refusals in two runs | 193 to 210 MB |
| After | 55 to 59 | 1.4 to 2.2 ms | 153 to 156 MB |

## What is left

On `random` at 15,000 the core is still four fifths full on a busy machine. Of that, planning is 30%, names 20%, the write 24%,
reading and waiting 8% and servers' addresses 6%. No function is over 7%. A timeline of that run showed no stall: its p99 of 25 ms
came from spells of 100 to 200 ms in which the same work simply filled the core.

The load generator also had a fault at this rate. It regrew one buffer for its history under a lock, at 100 MB a second, and its
readers' waits for that counted against the router. It now uses blocks. Both builds were measured with that fix, except the first profile.
