# An optional filter on a list was refused

**Found by** an independent, model-run tester of SQL clients.

**How it showed.** `$1::text[] IS NULL OR page = ANY($1)` failed to bind.

**Cause.** To infer a type, `ANY($1)` was rewritten as `IN ($1)`, so the parameter was a list in one place and an item in the other.

**Fix.** `split.PlaceTypes` asks about each place alone, once the value is known.

**Test.** `TestPostgreSQLsProtocol/arrays`.

**Cost.** One more bind for each place.
