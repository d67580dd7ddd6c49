# A copy whose name was used again lost its successors

**Found by** an independent, model-run tester.

**How it showed.** A copy that its server named out of a range was unloaded as the last. So was a dropped copy, once its name had been added again and compacted.

**Cause.** A range handed its successors only to entries of earlier versions. And only a name's present holder was weighed.

**Fix.** A range hands them to the entries named out of it. An entry follows whatever replaces a later holder of its name. Keeping those versions in `ends` failed the model test, since they then held back other copies too, so they have a field of their own.

**Tests.** `TestACopyThatIsNamedOutOfARangeKeepsItsSuccessors`, `TestADroppedCopyFollowsWhatReplacesItsNamesake`.

**Cost.** One optional field.
