# A commit that kept the segment's name was refused while a zone was down

**Found by** a model that tested as a user. [An earlier fix](move-of-a-down-replica-empties-its-zone.md) caused it, and no release has it.

**How it showed.** Under `require_zone=local`, with one zone's only server down, a `replace` sealed `g0` as `g0` on servers that the store picked. It got 409.

**Cause.** Only a successor under another name was excused from keeping a replica in a zone that is down.

**Fix.** So is whatever a `replace` adds with other content, and any new content for a growing segment (`Trade.Succeeding`).

**Test.** `down_zone.txt` in `internal/store/ops`.

**Cost.** Such a successor has no replica in that zone until one is added, as under another name.
