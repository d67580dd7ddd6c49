# A staged import escaped two guards that a small one meets

**Found by** an independent, model-run tester.

**How it showed.**

- A large import committed a stream, and its successor kept the name. A second writer's commit of that stream then passed: 200 rows for 100.
- A table got its scheme while a large import loaded segments whose keys refute it. Both passed, and 38 of 40 complete answers by key lacked their segment.

**Cause.** Both records were kept from a change's lines. The parts that fill a stage skipped them, and the switch has no lines.

**Fix.** A switch records a kept name by comparing the two generations. Each part that fills a stage adds its keys to the table's record of refuted schemes.
The import ends as out of date if a writer gives its table another scheme than the one that its keys were held to.

**Test.** `TestAStreamThatAnImportOfAnySizeHasCommittedIsNotCommittedAgain`, `TestAnImportOfAnySizeAndASchemeThatItsKeysRefuteDoNotBothCommit`.

**Cost.** The keys of a staged import that fails stay on record, so a scheme that they refute needs `force`.
