# A prepared statement kept its first run's scale

**Found by** an independent, model-run tester of SQL clients.

**How it showed.** `price * $1` sent five places in a column that was described with two, and JDBC threw.

**Cause.** The check of columns ignored the scale.

**Fix.** A named or described statement gives no scale if a parameter may be a number. A scale that was given must hold.

**Test.** `TestPostgreSQLsProtocol/prepared`.

**Cost.** Such a statement gives none for its plain decimal columns either.
