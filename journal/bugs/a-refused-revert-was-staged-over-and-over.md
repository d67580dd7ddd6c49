# A refused revert was staged over and over

**Found by** an independent, model-run tester.

**How it showed.** A topic's table of 400,000 segments was dropped and read again. A revert of the drop was rightly refused, but only after 200 s on a busy machine, and more than 1,600 versions.

**Cause.** A revert took every `invalid` refusal for a writer's doing, since a retired server gives one, and tried again. The check of offsets gives one at the switch, after all has been staged.

**Fix.** The same `invalid` refusal twice running is final.

**Test.** `TestARevertStopsOnceItGetsTheSameRefusalTwice`.

**Cost.** Such a revert is still staged twice.
