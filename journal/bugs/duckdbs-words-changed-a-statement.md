# Words that only DuckDB reserves changed a statement

**Found by** an independent, model-run tester.

**How it showed.** `FROM a anti JOIN b` made an anti join, `SELECT interval '30' days` was 30 days, and a bare `user` was the column of that name. PostgreSQL reads two aliases and the session's user.

**Cause.** DuckDB's grammar parses the text.

**Fix.** Each is refused where PostgreSQL would accept the other reading. To give PostgreSQL's would surprise anyone who meant DuckDB's.

**Test.** `TestNoNameOrCallIsLeftToDuckDB`.

**Cost.** `a ANTI JOIN b` needs an alias for `a` or a column such as `a.id`, and a column called `user` needs its quotes or its table.
