# A failure under an unknown field passed for a complete answer

Found by the project's own earlier runs, and reproduced by an independent, model-run test.

**How it showed.** An engine replied 200 with `"result":[]` and `"timed_out":true`, `"success":false`, `"status":"error"` or `"partialResult":true`. Each gave a complete answer with no rows.

**Cause.** The sidecar knew eight names for an error, and guessed at lists of missing ids. It skipped every other field.

**Fix.** No list of names can be whole, so the rule is turned round. A reply to `/query` with a field of unknown meaning is a failure, and the error names the field. That replaces the
guesses about missing ids. `info` is set aside for an engine's statistics. `took`, an echo of all the ids, and `null`, `""`, `[]` or `{}` under any name are allowed too. `false` and `0` are not.
The other endpoints still allow unknown fields, since a listing checks each load and unload, and a listing that lacks ids only takes them offline.

**Test.** `TestNoFieldThatCouldReportAFailurePassesUnread`, in `internal/sidecar`. Three cases of `TestAReplyThatMaySkipDataIsAFailure` asserted that unknown fields pass, and now expect a failure.

**Cost.** An engine that adds other fields to its results must move them under `info` before its sidecar is upgraded. Earlier sidecars ignore `info`.
