# Text from JSON was written anew

**Found by** a model that compared statements with PostgreSQL 15. `j ->> 'm' LIKE '%.990'` missed `{"m": 19.990}`.

**Cause.** PostgreSQL returns the bytes of the part. DuckDB parses it and writes it again, so zeros, spaces and a fraction's 18th digit go.

**Fix.** Strings, booleans and integers still come from DuckDB. For any other part, a regular expression splits the text into its top-level values, and the one at the key's place is taken. It pairs 24 levels of brackets, and deeper JSON is refused.
A search for `"key":` alone would be fooled by nested and repeated keys.

**Cost.** `->>` extracts twice, unless it is only compared with literals that cannot be such a part, as in `j ->> 'k' = 'text'`.
To make 300,000 short documents and take a member took about 80 ms of CPU for a string and 160 for a fraction, against 50 with DuckDB's own function. That is one run, on a busy machine.

**Test.** The section "JSON as it was written" of `test/sql/testdata/postgres/statements.txt`.
