# A Pinot import's settings and join ignored its base

**Found by** an independent, model-run tester.

**How it showed.** Run again with its old base, it brought back a partition check that a key had refuted: 10 rows for 17. It also joined the halves over a day that the history had lost since the base.

**Cause.** Those changes had no `if_version`, and `from_rows` went with every import.

**Fix.** Before its segments, it names each setting that it would change, under the base. It vouches for a scheme that the table had only if no other segment stays. A join has the base as its `if_version` or, if the import has the history, the version of a dry run that finds its lines intact.

**Test.** `TestAPinotImportsSettingsAndJoinAreHeldToItsBase`.

**Cost.** An import that joins uploads its lines once more. One that changes a setting needs a base that the log still has.
