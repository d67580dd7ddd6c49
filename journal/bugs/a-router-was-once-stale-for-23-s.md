# Two faults from runs on many machines did not repeat

**Found by** the project's own earlier runs. Neither has a known cause, a fix or a test.

- [One router stayed stale 23 s after the others](../separate-machines.md), when its cut healed as the whole store lost power.
  A dial that begins during an outage can wait out TCP's own retries, which would give such a delay. Routers now dial again each second, but that link is a guess.
- [On 247 machines, 0.3% of queries missed before any fault](../whole-headroom.md), and an earlier run had 131 violations that were never identified.

An independent, model-run test of network faults, with many nodes on one machine, showed neither. One machine lacks the real network that both runs had.
