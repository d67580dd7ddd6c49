# A cover ignored its if_version

**Found by** an independent, model-run tester.

**How it showed.** A crashed writer sent its cover again after the push was reverted, and hid the day. Likewise the last cover of a push passed after an earlier part was reverted: 30 rows for 50.

**Cause.** A cover rested on nothing.

**Fix.** It rests on the hybrid table's settings. And any step that covers new time, by a cover or a join, claims that the history has kept its data of that time since `if_version`.

**Test.** `TestAWriteIsRefusedOnceARivalHasMadeItFalse`.

**Cost.** More 409s, also after a compaction of the parts.
