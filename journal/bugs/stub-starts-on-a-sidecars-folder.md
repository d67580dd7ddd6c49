# A stub started on a sidecar's folder

Found by an independent, model-run test of the sidecar.

**How it showed.** A sidecar was restarted without `--engine`. It came up as a stub, confirmed its whole listing, and answered with made-up rows.
A move to it got 200, and the only real copy was unloaded.

**Cause.** `holder.json` named the server and the store, but not the kind of server, and a stub opened any folder.

**Fix.** Every holder but a stub's writes `"engine":true` there, and a stub refuses such a folder before it writes its journal. It knows an earlier release's
folder by a `sidecar.db`, or by a `holder.json` with no journal beside it. This covers engines in Go too, whose command line may be the stub's.

**Test.** `TestAStubRefusesTheFolderOfARealEngine`, in `internal/lab/stub`.

**Cost.** A folder that an engine has used must be emptied before a stub can have it. Earlier builds ignore the new field.
