# A new server took a rotated stream for the old one

**Found by** the model that added [bookmarks](../sql-copies.md#a-stream-that-is-rotated).

**How it showed.** Servers could not write beside their streams, and a file was rotated. A server that was then given the segment answered without the old rows, and with fresh `progress`.

**Cause.** Only servers' own folders said which file the segment was of.

**Fix.** A server reports a digest of the segment's first row with its progress, and the store records the first that it hears as the segment's digest. A load of a file with another first row, or none, fails.
A server whose file loses its name before it has a row goes on looking for one there, since the producer may have it open.
The first draft gave 409 to a writer whose `if_version` was from before that record, which follows nearly every commit. Guards now pass over it.

**Tests.** `TestAServerThatIsNewToARotatedStreamRefusesItThoughNoneCanWriteBesideIt`, `TestAFirstRowIsRecordedInOneVersionAndOutlastsEveryReplica` and `TestAStreamIsNotMovedToAServerThatSeesAnotherFileAndNoBookmark`.

**Cost.** Up to one more version for each growing segment of a SQL table. No format changes: 31564537 ignores the digests, and records none while it leads.

**Open.** A file that gets its first rows and is rotated while no server runs leaves no trace under its name. It looks just like one that was never rotated, which must load.
`TestANewServerRefusesAStreamThatWasRotatedBeforeAnyServerSawARow` is expected to fail. Without shared bookmarks, a server also takes a new file that has the same first row, or that it loads before the store has the record.
