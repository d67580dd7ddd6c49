# A decimal in a VARIANT was rounded in the answer

**Found by** an independent, model-run tester.

**How it showed.** 1234567890123456789.123 came as 1234567890123456800.0.

**Cause.** `to_json` writes a VARIANT's decimals as doubles. The tests' reference writes its answers by the same code.

**Fix.** A VARIANT is cast to JSON, which is exact. Inside another value that text passes through `to_json` as a marked string, which the gateway unwraps.

**Test.** `TestADecimalInAVariantKeepsItsDigits`.

**Cost.** Such a decimal keeps its trailing zeros. An answer with a VARIANT in a map's key is refused.
