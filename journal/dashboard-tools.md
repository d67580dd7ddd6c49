# What dashboard tools need of PostgreSQL's port

**Problem.** Superset could not add a table or chart a range of time, SQLAlchemy's default driver could not connect, and each release of an asyncpg pool failed.

**Method.** Each tool ran against a gateway and against PostgreSQL 15, on the same 20,000 rows, and the answers were compared: 57 calls of SQLAlchemy, pandas, Django and asyncpg, and 16 of Superset's API.
`TestDashboardToolsGetPostgreSQLsAnswers` replays what they sent, so it needs none of them.

| Need | Decision | Other option, and why not |
| --- | --- | --- |
| asyncpg's recursive query of types | It is known by its first lines, and a plain query with the same columns runs in its place. | `WITH RECURSIVE` would have to be vetted and split, for a catalog that has no domain or composite to recurse into. |
| `pg_backend_pid`, `set_config` | The connection answers them when they stand alone. | In any query, their effects would depend on how it is planned and how often it is tried. |
| Savepoints | They keep the settings. Nothing writes. | To ignore them would leave a failed transaction failed. |
| Cursors | A cursor is a portal with a name. | Django could turn them off, but `iterator` would fail by default. |
| `to_char`, `to_timestamp` | Common fields only, and any other letter is refused. | To copy unknown letters would be wrong: PostgreSQL reads `DDTHH24` as `01STH24`. |

**Pruning.** A chart of two days, on 16 daily files, reads the table twice, so 4 segments is the least.

| Step | A table | A saved query |
| --- | --- | --- |
| `to_timestamp` of literals is worked out | 12 | 32 |
| Also, no slack in UTC, and the range is repeated inside the subquery | 4 | 4 |

A `timestamp` column that meets a `timestamptz` had 25 hours of slack on each side, for zones whose clocks change. Other zones than UTC still have it.
To pass outer conditions down only as hints for pruning would have been less code. But Superset joins the saved query to a grouped one, and then each is planned alone.

**A trap.** A failed transaction drops its portals' rows. After `ROLLBACK TO`, such a portal would have seemed to be at its end, so it is closed.
