# In some spellings, `contains` took text in braces for a list

**Found by** an independent, model-run test of a fix.

**How it showed.** `($1). contains(x)`, or a call with a comment that a carriage return ends, counted 33 rows where 31564537 counted 66. No release had this.

**Cause.** DuckDB parses that call and `x IN $1` alike, so the statement's text must tell them apart. The pattern missed these spellings.

**Fix.** It allows any space, comment or quote there, so such a statement asks for a cast.

**Test.** Two cases of `TestPostgreSQLsProtocol`.

**Cost.** None.
