# A replica that an import had switched off came back online

**Found by** an independent, model-run test of imports beside a failing engine.

**How it showed.** A line switched a replica off. While the file was being sent, that replica's engine lost it, and the store listed it offline. The import ended with `done`. The engine loaded the replica again, and it went online.

**Cause.** The import took `switched_off` out of the op, for the sake of leaders of release a98e576, unless a replica was awaited in the version that it compared with. The op is committed on a later one, where
a plain `put` takes `offline` for a repeat of what the store observed.

**Fix.** The field stays whenever the segment exists and the line switches off a replica on a registered server. Only those can come to be awaited.

**Test.** `TestAnImportSwitchesOffAReplicaThatBeginsToLoadWhileItRuns`.

**Not chosen.** Always sending the field. Every import from Pinot with an offline replica would be refused under a leader of the earlier release.

**Cost.** While such a leader leads, an import that changes a segment with a replica switched off on a registered server is refused, with the field's name.
