# `apply` dropped `switched_off` from a put

**Found by** an independent, model-run test of the clients. a98e576 has no such field.

**How it showed.** `tidemark apply` reported success, and the replica came online once it had loaded.

**Cause.** The command sends its file through `client.Op`, which lacked the field.

**Fix.** `client.Op` has `SwitchedOff`. It is not in `client.Segment`, since an `add` refuses it, and a program that adds the lines of an export must keep working.

**Test.** `TestAChangeFileKeepsAReplicaSwitchedOff`, in `internal/importer`.

**Still open.** A Go program that decodes an export into `client.Segment`, as `All` does for `Store.Export`, still loses `switched_off` and `settings`. Its import then makes tables with no settings,
or is refused over an offline replica. `TestAnExportThatIsDecodedInGoImportsAsItsBytesDo` in `test/store` is expected to fail.

**Cost.** None.
