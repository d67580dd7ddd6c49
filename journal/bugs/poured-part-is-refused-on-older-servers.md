# A poured part was refused on older servers

**Seen.** With a new gateway and the last release's servers, a top 3 of 550,000 tied groups was refused as `bad_result`. So was each other statement with a poured part.
Some of those parts fit in one answer, since a round of hashes and a wide table are poured with no plain try.

**Cause.** An older server answers a streamed request as it does any other, with one text. The gateway took only an array of them.

**Fix.** It takes either form. An older server's result is still limited to 64 MiB.

**Test.** `TestAStreamTakesAResultInEitherFormButNoPieceOfOne`.
