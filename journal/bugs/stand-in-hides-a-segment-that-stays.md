# A stand-in made an import from Pinot overlook a segment that stayed

**Found by** an independent, model-run test of [the fix for a scheme with no function](scheme-with-no-function-is-forgotten.md).

**How it showed.** `orders_OFFLINE` had a plugin's segment. An import under Murmur, with no `--prune`, lacked it, and also made `orders_REALTIME`. The table got no `/4`, so a route for the old segment's key was complete without it.

**Cause.** The importer compares the segments that the tables had with those that the import changed, left alone or removed. Each new table's stand-in counted as changed, and so hid one segment that stayed.

**Fix.** It compares once the stand-ins have been taken out of the count.

**Test.** `TestANewHalfDoesNotHideASegmentThatStaysFromAPinotImport`.

**Cost.** None.
