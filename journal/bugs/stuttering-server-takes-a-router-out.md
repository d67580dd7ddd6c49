# A server that stutters takes a sound router out

**Found by** an independent, model-run check of the record under load.

**How it shows.** A segment's only server is paused for 1.2 s at a time, and runs for 2 to 50 ms between. A router then says that it cannot reach servers that others reach. It did in one of two runs, and not in one run of 31564537.

**Likely cause,** not proved. One router's failed dial is held against a neighbour's, which fell in a moment when the server ran.

**Still open.** No fix was tried.
