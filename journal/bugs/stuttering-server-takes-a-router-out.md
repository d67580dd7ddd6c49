# A server that stutters takes a sound router out

**Found by** an independent, model-run check of the record under load.

**How it showed.** A segment's only server was paused for 1.2 s at a time, and ran for 2 to 50 ms between. A router then said that it could not reach servers that others reach, and failed `/readyz`.

**Cause.** A router tries a server for 500 ms, and rests for 150. A moment in which the server ran could fall in one router's rest and in a neighbour's try. That neighbour's word then stood until its next try had failed, which is longer than the other takes to go out.

**Fix.** A router vouches for a server only once that has taken two connections in a row, the second within 250 ms. The server has then run for longer than any rest.

**Cost.** A neighbour needs one more round. To make up for it, an idle one begins the first as soon as it hears of the fault. One whose handshakes take over 250 ms vouches for nothing.

**Test.** `TestAServerThatRunsOnlyForMomentsTakesNoRouterOut`, in simulated time. The run on real processes was not repeated.
