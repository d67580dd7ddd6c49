# The time zone UTC+05:30 was taken for +05

**Found by** an independent, model-run tester of SQL clients.

**How it showed.** A day's count over HTTP was 60 for 90.

**Cause.** DuckDB turns such a zone into one under `Etc`, which has only whole hours. Only the PostgreSQL port checked zones.

**Fix.** `checkZone` refuses it for every statement.

**Test.** `TestNoZoneOrParameterIsChangedOverHTTP`.

**Cost.** The client must give a name, such as `Asia/Kolkata`.
