# A field's name stopped a topic's table past any cure

**Found by** an independent, model-run tester.

**How it showed.** Five records with 400 long names stopped a table, though bad records were set aside. One with a field `tidemark:source` made every statement on its table fail.

**Cause.** Readers of a topic knew only the limit of 500 columns. The settings' limit of 48 KiB, and the prefix that plans keep for themselves, were met later.

**Fix.** Both are part of the rule that readers apply, so such a record is a bad one. A table that has such a column already is not mended.

**Test.** `TestARecordWhoseFieldsCannotBeColumnsIsSetAside`.

**Cost.** A table is full 7 KiB early, to leave room for wider types.
