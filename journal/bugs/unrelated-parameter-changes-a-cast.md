# A parameter changes casts that it never reaches

**Found by** a model that tested [the fix for times through calls](time-through-a-call-loses-its-pm.md). No release had it.

**How it showed.** With `ip = $1` in a `WITH` query and the value `10.0.0.1`, `logged::timestamp` refused stored text with nanoseconds. Inside `TRY` it gave NULL.

**Cause.** Any parameter that resembled a time, anywhere in an inner query, had every cast of a column checked.

**Fix.** `split/reach.go` follows the text through calls and the names of columns. Conditions and orderings pass nothing on.
Only a cast that it reaches is checked. If no call can have edited the text, the check touches only that very text.
A narrower pattern for times would not do, since a real time in a filter had the same effect.

**Test.** `TestAParameterChangesOnlyTheCastsThatItReaches`.

**Cost.** A few walks of a statement that has such a parameter. The statement is not yet bound, so columns are known only by name.
A stored column is still checked if a call on the parameter is selected under the same name, or gets its name from a star: in a `UNION`, `RENAME` or `COLUMNS`.
`TestATimeParameterInARarePlaceIsRead` shows that, and two older refusals: `tz = trim($1)` with `CET`, and a date BC in a column that is used as text and as a time.
A stored column in one call with the parameter, as in `nullif(logged, $1)::timestamp`, is checked too. To let nanoseconds pass would drop the digits of an edited parameter, which must be rounded.
