# `sync` of 800 tables ran out of descriptors

**Found by** an independent, model-run tester.

**How it showed.** Under a limit of 1,024, 704 tables failed.

**Cause.** Every pass opened a connection and its files before it waited for a turn.

**Fix.** Reading files, listing and sending each take a turn. A pass that waits for files to settle has none.

**Tests.** `TestALakeMayHaveMoreTablesThanSyncHasDescriptors`.

**Cost.** At most 128 tables' changes are in the store at once.
