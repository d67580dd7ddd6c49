# A history's row with no time fails statements

**Found by** a model that reviewed the code.

**How it shows.** A row in a hybrid table's history has no time. SQL statements that read it are refused.

**Cause.** The live half may have that row too, and the boundary cannot say which half counts it.

**Not fixed.**

**Test.** `TestAHistoryWithARowThatHasNoTimeIsRead`, which is expected to fail.
