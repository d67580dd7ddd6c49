# A list of over 1 MiB was told to try again for ever

**Found by** an independent, model-run tester of SQL clients.

**How it showed.** It got 58000 `not_ready` each time.

**Cause.** The router's refusal of so large a payload was taken for silence.

**Fix.** The gateway refuses the part itself, as `unsupported`, and names the limit.

**Test.** `TestAPartKeepsToItsRoutersLimitsAndSaysWhichItMet`.

**Cost.** None.
