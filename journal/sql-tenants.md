# A filter on rows that no SQL can escape

**Problem.** Any reader saw every tenant's rows.

## What a filter is

A SQL condition in the token would be the most general. But every issuer would then paste a tenant's name into SQL, and a condition can fail on a hidden row and quote it.
So a filter is data: columns and their allowed values. The column is cast to text, and not the value to the column's type, since DuckDB rounds `'1.5'` to the integer 2.

## Where it is applied

| Option | Outcome |
| --- | --- |
| The gateway adds it to the user's statement | Not built. It would depend on the splitter's treatment of each kind of join and alias. |
| Servers add a `WHERE` where they define each table | DuckDB merges it with the user's conditions. None of 1,233 statements, over its functions of text, quoted a hidden value in DuckDB 2.0. But SQL promises no order among conditions. |
| The same, with a `LIMIT` of 2^61 | Chosen, since no optimizer may move a condition past that. The user's conditions no longer reach the Parquet reader, at a cost that was not measured. |

The filter is in the payload, and runs are shared only between equal payloads, so sharing needed no change. A server refuses an order with a field that it does not know.

## Other ways out

- A refusal named missing segments, and `tenant=zeta/1.parquet` is a tenant's name. Filtered tables now give only a count.
- The server's own cast from a file's type to the table's could quote a hidden value. It now tries the cast, and fails in words of its own.
- The gateway's router has a port, on which a reader could send an order with no filter. It now needs a secret that only its gateway has. A certificate's role would not do, since loopback has none.
- Shared secrets are not taken as keys, so a gateway holds nothing that can make a token.

## A wrong guess

I expected the plain `WHERE` to leak, and could not make it. So only a test of the plan fails without the `LIMIT`. The others check that each statement fails on the hidden rows.

## What an independent test found

- **A tenant could read another's rows.** A stored value was checked as it took the table's type, but a folder's was only cast. A hybrid table has its live half's types.
  So with an integer there, the history's `tenant=007` and `tenant=6.9` both became tenant 7. A folder's value now has the same check, and such a statement is refused.
- **A hidden row could fail a statement.** Where the filter's column had another type in some file, DuckDB worked out every column before the filter.
  Another tenant's value that a wider type would change then caused an error, which did not quote it. The filter is now the `WHERE` of each file's own `SELECT`, and the `LIMIT` is around them all.

## Changing keys

Keys were read at the start, so to change one restarted every gateway. The file is now read for each token, which needs no timer or signal. That cost was not measured.
Keeping the last good keys would ride out a half-written file. But an operator who emptied the file to revoke a key would leave it in force, so a bad file refuses every token.
