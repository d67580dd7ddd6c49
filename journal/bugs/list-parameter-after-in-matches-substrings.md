# `page IN $1` searched the text of a list

**Found by** an independent, model-run tester of SQL clients.

**How it showed.** With the list `/abc`, it also matched `/a`. `len($1)` counted characters.

**Cause.** Drivers send lists of strings with no type, and DuckDB parses this as `contains`, which takes text too.

**Fix.** A value of no type that is written as an array is a list where it follows `IN` or `ANY`. In any other place that implies no type, it is refused if the statement also binds with a list.

**Test.** `TestPostgreSQLsProtocol/arrays`.

**Cost.** Text such as `{}` needs a cast in a call that takes both, such as `json_extract($1, 'a')`. A written `contains($1, page)` cannot be told from `IN`, so `{a}` is a list there too.
