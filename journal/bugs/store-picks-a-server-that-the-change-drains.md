# The store picked a server that the same change drained

**Found by** reading the picker.

**How it showed.** A change added a segment with no servers, and then set a server `draining` or `down`. The segment could be given that server, and the change be refused over the store's own choice.

**Cause.** The picker saw servers as the ops so far had left them. The `drain` op was not affected, since it must be alone in its change.

**Fix.** It sees them as the whole change leaves them, as it already did a table's settings.

**Test.** `picks_ahead.txt` in `internal/store/ops`.

**Cost.** None.
