# The local zone could be required though one zone lacked segments

**Found by** an independent, model-run test.

**How it showed.** `require_zone=local` was accepted with no `force`, and one zone's routers then refused the table. That is why the drill `loads-hang-zone` failed after other drills' moves.

**Cause.** Moves are judged zone by zone, but a requirement or a label only by whether some router could ask a replica.

**Fix.** Each zone that has a usable replica of the table is judged apart, even if the old requirement barred it. `status` still counts a segment as unavailable only if no zone has it.

**Test.** `local_requirement.txt` in the scenarios of `internal/store/ops`.

**Cost.** Such a change reads its table once more for each zone, and once to find them.
