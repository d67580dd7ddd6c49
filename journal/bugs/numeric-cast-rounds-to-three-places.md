# `$1::numeric` rounded to three places

**Found by** an independent, model-run tester of SQL clients.

**How it showed.** 1.2504 matched the rows of 1.25. JDBC writes that cast itself in its simple mode.

**Cause.** DuckDB's bare `NUMERIC` is `DECIMAL(18,3)`.

**Fix.** `syntax.ExactCast` gives the cast the size that its constant needs: for a parameter on either port, and for a literal on PostgreSQL's.

**Test.** `TestPostgreSQLsProtocol/fractions` and `TestNoZoneOrParameterIsChangedOverHTTP`.

**Cost.** Such a literal differs from one plain DuckDB's on the PostgreSQL port.
