# Parameters are checked against DuckDB's bound plan

**Problem.** A parameter becomes a literal, so that it prunes. DuckDB then converts literals in silence: `n = (SELECT '1.4')` matches 1, and `greatest(sum(price), 7.125)` is 7.13.
The type that DuckDB infers for a parameter's own place shows neither, since the conversion comes further on.

**Decision.** Ask for the conversions. `json_serialize_plan`, with no optimizer, shows each cast that binding adds (`split.Casts`). The statement's own casts are first made `TRY_CAST`, which tells them apart.
A cast is blamed on a parameter if it goes away when the parameter is given another type, or NULL. Only values at risk pay for this: fractions, arrays, bytes and times.
The plan could be shown for every one of 2,000 generated queries that bound. A statement whose plan cannot be shown is refused if it has such a value.

| Other option | Why not |
| --- | --- |
| Refuse a fraction if the statement binds with it both as text and as a number | It refuses a search such as `page LIKE '%' \|\| $1` for 1.5. It is used for arrays, which bind in few places that take text. |
| Cast an untyped value to `VARCHAR` | Tried: `n = '1.4'::VARCHAR` is still true for 1. |
| Cast a numeric to 38 digits with its own scale | Tried: beside a sum it is still rounded. |
| Follow values through the statement's tree | It repeats DuckDB's binder, and misses the next construct. |

**Wrong guess.** That making one value a number always removes its conversion. Beside other text, a `UNION` turns it back into text, and `VALUES` did not take it either. Both are refused, with a request for a cast.

**What is left.** A value that the driver itself types as text is converted as DuckDB converts a quoted literal. A cast that the user writes on an expression does what it does in DuckDB.
Digits past the microsecond are cut from a time whose type has only microseconds, where PostgreSQL rounds them.
