# The SQLite example's check of names refused sound SQL, and was slow on a wide table

**Found by** an independent, model-run test of the example engines. All three came with [that check](sqlite-alias-in-group-by-depends-on-the-server.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A real column `ROWID` could not be read | SQLite's authorizer gives a row number that name too | The check spells the column `rowid` |
| `SELECT *` took 18 s for one row of 1,500 columns | The statement was compiled once for each column | Only columns that it names are checked: 0.1 s |
| A `NATURAL JOIN` on `time` was refused | The check tried a table without `time` | It does not, since every segment has one |

**Tests.** `TestTheSQLiteExampleReadsAColumnNamedROWID`, `TestTheSQLiteExampleDoesNotCheckEveryNameOfAWideTable` and `TestTheSQLiteExampleLetsNothingStandInForAColumnThatItLacks`.

**Cost.** `events NATURAL JOIN (SELECT 7 AS cost)` is still refused. A server without `cost` would join every row and could not know, as the last test shows. The refusal now says to write `USING`.
A statement that names all 1,500 columns still takes 8 to 10 s, and a `NATURAL JOIN` has every column checked. To skip names that come only once would miss a column named `true` or `column1`.
