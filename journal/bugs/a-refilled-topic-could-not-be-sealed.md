# A refilled topic could not be sealed

**Found by** an independent, model-run tester.

**How it showed.** A topic was made again with the same records and times. Its first file had the old one's name, and the commit was refused for ever.

**Cause.** A name had the partition, the offsets and a checksum, but not the topic's id.

**Fix.** The name has the id, and a count of the times that the table has gone back in that partition.

**Test.** `TestWhatWasReadOfATopicThatIsMadeAgainIsKeptThoughNoSealerHasNoticed`.
