# A revert left a synced table on every server for good

**Found by** an independent, model-run tester of [the fix that caused it](revert-undoes-each-setting-alone.md). No release had it.

**How it showed.** A load made a small table large, another followed, and the first was reverted. At 342 files the table still had `replicas=all`.

**Cause.** The revert set `replicas` back, and kept `x_sync_replicas` for the later load. While the two differ, `sync` takes `replicas` for an operator's choice. `bounds` has such a copy too.

**Fix.** Each copy goes back with its setting.

**Test.** `TestARevertKeepsTheSettingsThatLaterDataIsReadBy`.
