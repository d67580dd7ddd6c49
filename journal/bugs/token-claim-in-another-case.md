# A claim in another case overrode a token's real one

**Found by** an independent, model-run tester.

**How it showed.** A signed token with an extra `Tables`, `EXP` or `Aud` read all rows, outlived its expiry, or passed for another audience.

**Cause.** `encoding/json` matches a struct's fields in any case, and the last one wins.

**Fix.** Claims are read from a map, by their exact names.

**Test.** `TestAClaimInAnotherCaseIsAnotherClaim`.

**Cost.** A token that spells a required claim only in another case is refused.
