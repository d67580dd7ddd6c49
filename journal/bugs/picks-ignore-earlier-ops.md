# Picked servers ignored earlier ops of the same change

**Found by** an independent, model-run test of the store.

**How it showed.** One change had an `add` that named no servers, declared a server down, and had ten more such adds. Six went to that server alone.

**Cause.** A table's picker was made at the first line that needed it, and kept through the later ops.

**Fix.** It is made again after any op that changes a server or drops a table.

**Test.** `TestPickedServersFollowEarlierOpsOfTheChange`.

**Cost.** A picker that is made again does not know what the same change has placed so far, so such a change may spread a little less evenly.
