# from_rows vouched for a scheme that was set after its if_version

**Found by** an independent, model-run tester.

**How it showed.** The count changed while a builder worked, and its `from_rows` marked the new scheme as checked: 10 rows for 17.

**Cause.** A `table` op rested only on the settings that it named.

**Fix.** Evidence rests on the function, the count and the check.

**Test.** `TestAWriteIsRefusedOnceARivalHasMadeItFalse`.

**Cost.** Of two guarded changes that both check a new scheme, the second gets 409.
