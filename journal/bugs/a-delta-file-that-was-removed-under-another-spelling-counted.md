# A Delta file that was removed under another spelling still counted

**Found by** an independent, model-run tester.

**How it showed.** A file was added as `/x` and removed as `file:/x`. Its rows stayed.

**Cause.** Files were kept by their paths as written.

**Fix.** They are kept by where their paths lead. A segment's name is still the path that added it.

**Test.** `TestADeltaFileIsOneUnderAnySpelling`.

**Cost.** None.
