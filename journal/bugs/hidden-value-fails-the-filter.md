# A hidden row's tenant failed every other tenant's statement

**Found by** an independent, model-run tester.

**How it showed.** A hybrid table's live half had `tenant` as `BIGINT`, and its history as text. One hidden row had `demo`, and tenant 7's count of that day was rejected.

**Cause.** The filter read its column through the conversion that raises an error for a value which would change.

**Fix.** The filter first turns its own values into the file's type, and converts only the rows that have one. Any other is hidden. So a folder `tenant=007` is now hidden from tenant 7, whose statements it used to fail.

**Test.** `TestAValueThatCannotBeConvertedFailsOnlyATenantWhoseItMayBe`, `TestAFolderDoesNotBecomeAnotherTenants`.

**Cost.** Two more comparisons a row, only in a file whose type differs from the table's.
