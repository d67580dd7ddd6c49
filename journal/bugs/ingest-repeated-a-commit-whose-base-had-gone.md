# `ingest` repeated a commit whose base had gone

**Found by** an independent, model-run tester.

**How it showed.** After `recover`, a partition whose commit had been under way was never sealed again.

**Cause.** `unknown_base` was one more unknown outcome, so the change kept its id and base.

**Fix.** The client's error wraps `ErrUnknownBase`, and `ingest` then takes a new id. That is safe, since each change drops a growing segment by name.

**Test.** `TestAChangeWhoseBaseHasGoneGetsAnother`.
