# The sidecar believed a damaged record

Found by an independent, model-run test of the sidecar.

**How it showed.** One bit of `sidecar.db` was flipped. In a record's `rows`, it gave a complete answer with 900 rows of 100. In the name of a released
last copy, it had the store take that copy for a dropped segment's, and allow its unload.

**Cause.** bbolt has no checksum on its data pages, and any record that was JSON was believed.

**Fix.** Each record and mark ends with a `checksum` field, and must have the id that it is filed under. Otherwise the sidecar does not start, and says to delete the
file. `holder.json` had the same gap, where a flipped id would make an orphan an ordinary replica, and has the same field. An earlier release's records get theirs at the first start.
An object with no checksum may have no unknown field, or damage to the field's name would hide it.

**Tests.** `TestNoFlippedBitOfARecordIsBelieved` in `internal/sidecar`, and `TestAFlippedBitInTheHoldersFileIsNotBelieved` in `client`.

**Cost.** 30 bytes a record, and a start parses each twice. Earlier builds ignore the field, so the formats keep their numbers. Damage from before the upgrade is not found.
