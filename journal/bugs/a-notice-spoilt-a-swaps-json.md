# A notice spoilt a swap's JSON

**Found by** a model-written script of another bug, whose set-up broke. No release had it.

**How it showed.** `table swap --committed-since=V --json` printed a sentence before its JSON.

**Cause.** That flag was marked as deprecated once it had no effect, and Cobra prints its notice to standard output.

**Fix.** The flag is only hidden. The changelog says that it has no effect.

**Test.** `TestAFlagOfTheLastReleaseAddsNothingToASwapsOutput`.
