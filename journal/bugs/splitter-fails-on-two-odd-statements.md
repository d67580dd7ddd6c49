# The splitter failed on two statements that DuckDB answers

**Found by** an independent, model-run tester.

**How it showed.** `has_table_privilege(median(), 'x')` panicked in the gateway's handler. A correlated subquery was refused if its outer table had the name of an inner column.

**Cause.** The macro never binds its argument, so the call had none to send. `x.b` was taken for a field of the column `x`, though that is text.

**Fix.** A call with no argument is not split by its values, and only a nested or JSON column has fields.

**Test.** `TestACallThatIsNeverBoundMayLackItsArguments`, `TestAnOuterTableMayHaveAnInnerColumnsName`.

**Cost.** None.
