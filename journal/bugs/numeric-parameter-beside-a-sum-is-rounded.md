# A numeric parameter was rounded beside a sum

**Found by** an independent, model-run tester of SQL clients.

**How it showed.** `greatest(sum(price), $1)` gave 7.13 for 7.125.

**Cause.** A sum has 38 digits, and DuckDB's common type keeps its whole digits and gives up the scale.

**Fix.** `checkFractions` refuses the statement if [the bound plan](../parameters-and-the-bound-plan.md) rounds more decimals with its fractions than with NULL in their place.

**Test.** `TestPostgreSQLsProtocol/fractions` and `TestNoZoneOrParameterIsChangedOverHTTP`.

**Cost.** Each statement with a decimal fraction as a parameter is bound once more.
