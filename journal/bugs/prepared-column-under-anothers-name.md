# A prepared statement sent a column under another's name

**Found by** an independent, model-run tester of SQL clients.

**How it showed.** `sum(COLUMNS($1))` gave the sum of views as `clicks`.

**Cause.** Any change of names was excused if the first run's values still gave the first names.

**Fix.** A client that describes only its portals is told each one's own columns. For any other, only a name that is the text of an expression with a parameter may change (`split.SteadyNames`).

**Test.** `TestPostgreSQLsProtocol/prepared` and `/described`.

**Cost.** None.
