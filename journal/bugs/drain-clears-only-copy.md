# A drain passed the server with a segment's only copy

**Found by** an independent, model-run test of imports and other bulk changes.

**How it showed.** One server had a segment, and the other listed one never finished loading it. With both replicas set offline, `tidemark drain`
passed the first. With the copy no longer listed, the `drain` op passed it too, though `/v1/drain` did not.

**Cause.** Two readings of "unknown" as good news. A replica that a writer set offline counted as a copy, loaded or not. And copies that are no longer listed
were found by asking the server for those that it calls `released`. Only `/v1/drain` asked, and the answer has gaps: a restart calls every copy `kept`, a restore
calls it `orphan`, and a sidecar leaves out what its engine or its folder has lost sight of.

**Fix.** A drain rests on the placement alone. If every segment has a confirmed copy on a server that is not draining, nothing that the drained server has
forgotten can matter. `checkKept` (`ops/unasked.go`) refuses otherwise, and names the segment. The server's own listed replicas, staged ones too, are put to the
one rule, `copies.Stake.Loss`, where only a confirmed copy stands in.

Two kinds of segment would block drains for ever, and are passed over:

- One listed on external servers alone. It can have come from a registered server only [by force](forced-move-vouches-for-other-segments.md).
  For these a drain still [asks the server](drain-passes-a-server-that-does-not-answer.md), and counts a copy in any state.
- One that was added with no replica online, and whose servers have not changed since (`ops.Unmoved`). A writer that lists each segment offline and then switches
  it on always has one such. The sequencer remembers these for its term. A `background` add needs no exception, since it is refused until a copy is confirmed.

**Tests.** `ops/testdata/drains.txt` and `switches.txt`; `TestADrainFindsTheLastCopyOfAnExternalSegmentInAnyState`.

**Not chosen.** Reading every state in the server's answer mends the restart and the orphan. It cannot mend a sidecar that does not know of its engine's copy.

**Cost.** One segment without a confirmed copy, anywhere, blocks every unforced drain until it gets a replica or is dropped. So does one that only draining servers have.
A drain reads the placement twice while other changes wait.
