# A streamed answer's warnings came late, or twice

**Found by** reading, after [the shelved work was merged](../merging-the-shelved-work.md). It was never released.

**How it showed.** A driver that stopped after some fetches had a stalled stream's rows and no warning. One that read to the end got `sync`'s warning twice.

**Cause.** A result's warnings were kept until the verdict, and each notice of the version repeated all of them.

**Fix.** A result's warnings are passed on before its rows. A portal sends each once, with the first fetch that knows it.

**Test.** `TestAStreamsWarningComesNoLaterThanItsRows` and `TestEachWarningIsSentOnceWithTheFirstFetchThatKnowsIt`.

**Cost.** None. Over HTTP they stay in the verdict, without which a client must discard the rows.
