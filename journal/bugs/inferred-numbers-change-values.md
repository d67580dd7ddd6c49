# A topic's inferred numbers stopped at a fraction, and changed other values

**Found by** an independent, model-run tester.

**How it showed.** A price that first came as `10` stopped its partition at `10.5`. In such a column `"00501"` became 501, and 2^53+1 beside 0.5 was rounded.

**Cause.** Nothing recorded whether a type was inferred. So a guess was as final as a user's word, and excused the same conversions.

**Fix.** The rule records each type's origin. An inferred column refuses those values, and [widens](../kafka.md#widening) where no value changes.

**Tests.** `TestAnInferredColumnWidensOnlyWhereNoValueChanges`, `TestEachColumnOfTheWidestTableCanWiden`.
