# `apply` dropped `switched_off` from a put

**Found by** an independent, model-run test of the clients. a98e576 has no such field.

**How it showed.** `tidemark apply` reported success, and the replica came online once it had loaded.

**Cause.** The command sends its file through `client.Op`, which lacked the field.

**Fix.** `client.Op` has `SwitchedOff`. It is not in `client.Segment`, since an `add` refuses it, and a program that adds the lines of an export must keep working.

**Test.** `TestAChangeFileKeepsAReplicaSwitchedOff`, in `internal/importer`.

**The same mistake.** `All` decoded `Store.Export` into `client.Segment`, which lost `switched_off` and `settings`. An import of those lines made tables with no settings,
or was refused over an offline replica. It now yields `client.ExportLine`, which has both. `TestAnExportThatIsDecodedInGoImportsAsItsBytesDo` in `test/store` shows it.

**Cost.** None.
