# The DuckDB example read bytes as escaped text

**Found by** an independent, model-run test of the example engines. It came with [the list of columns](duckdb-reads-a-number-by-its-servers-type.md).

**How it showed.** A file stored `Zürich` as bytes, and the payload listed the column as `VARCHAR`. SQL saw `Z\xC3\xBCrich`, so filters missed it and it had a group of its own, in a complete answer.

**Cause.** A conversion was trusted if the way back gave the value. DuckDB's casts between bytes and text write and read escapes, so the way back always does.

**Fix.** If the two types differ and either has a `BLOB` in it, a value whose text has an escape is refused. That covers lists and structs, and text that is listed as bytes.

**Considered.** `decode` would give the right text, but not inside a list or a struct, and not for the other direction.

**Test.** `TestBytesAreNotReadAsEscapedText`.

**Cost.** Such a column must be listed as `BLOB` and decoded in the SQL. A struct with such bytes must be listed with its file's types in all its fields.
