# Text with a zero byte was cut short in psql

**Found by** an independent, model-run tester of SQL clients.

**How it showed.** `SELECT DISTINCT` printed `ab` twice.

**Cause.** PostgreSQL's text never has one, so libpq's users read values as C strings.

**Fix.** Such a value is refused in the text format, with advice. It is still sent in binary.

**Test.** `TestPostgreSQLsProtocol/forms_of_results`.

**Cost.** Drivers that could read it in text are refused too.
