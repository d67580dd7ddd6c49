# A partial answer had none of the pieces that had arrived

**Found by** an independent, model-run tester.

**How it showed.** A query that was 20 times slower than its kind, and too slow for its timeout, covered no segment.

**Cause.** Slow pieces are taken to show a fixed cost, and the query then began again as one request, with no reply kept.

**Fix.** Only the pieces that have not been sent are joined.

**Test.** `TestAPartialAnswerKeepsThePiecesOfAQueryThatIsTooSlowForItsTimeout`.

**Cost.** Their ids are copied once.
