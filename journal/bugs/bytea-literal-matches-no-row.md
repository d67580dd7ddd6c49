# Bytes in PostgreSQL's form matched no row

**Found by** an independent, model-run tester of SQL clients.

**How it showed.** A driver that binds on the client wrote `'\xdeadbeef'::bytea`, and got no rows.

**Cause.** DuckDB reads that as one byte and six letters.

**Fix.** On the PostgreSQL port, `catalog.Literals` reads that cast as PostgreSQL does. With no cast, the literal is refused if [the bound plan](../parameters-and-the-bound-plan.md) converts it to bytes.

**Test.** `TestPostgreSQLsProtocol/bytes_and_patterns`.

**Cost.** One more bind for a statement with such text.
