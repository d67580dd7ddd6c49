# A renamed column had a dropped column's values

**Found by** an independent, model-run tester.

**How it showed.** In an Iceberg table with files from `add_files`, `price` was dropped and `price_fixed` took its name. Answers had the dropped values.

**Cause.** The mapping gave the field both names, and the file's first column with either was taken.

**Fix.** A rename adds its name last, so the first of the field's names that the file has is its own. Where two of a file's fields have the one id or name, the file is refused. Delta's mapped names now match in any case, as its plain ones did.

**Test.** `TestAColumnIsTheFirstOfItsNamesThatAFileHas`, `TestDeltasNamesMatchInAnyCaseUnlessTwoDo`.

**Cost.** None.
