# JSON had the scan's own names for its fields

**Found by** an independent, model-run tester.

**How it showed.** `to_json(struct_pack(country, n := count(*)))` gave `{"scan:0":"DE","n":20}`. `struct_pack(count(*))` had the same fault.

**Cause.** A last step puts its inputs in place of keys and aggregates, inside any function. Some functions read an argument's name.

**Fix.** A last step has only listed forms, and an input may be an unnamed argument only of a listed function. To list the four functions that read names would have let the next one through.

**Test.** `TestNoFieldIsNamedForAColumnOfTheScan`. `sqltest.Namesake` generates statements whose aliases, columns and tables share names, and it too failed before these fixes. After them 8,000 of its statements showed no difference in the scan, and 3,600 none in parts.

**Cost.** DuckDB answers a statement that gives a key or an aggregate to a function that is not listed.
