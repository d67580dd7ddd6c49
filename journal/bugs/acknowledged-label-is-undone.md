# A label that a writer set on a running server was undone a moment later

**Found by** an independent, model-run test.

**How it showed.** A server ran with `--tier cold`. One change set its tier to `hot` and had a table require that. It got 200, the tier went back within 1.5 s, and queries were
refused. Conversely, a server that restarted without `--tier` kept its old one.

**Cause.** Each review of a server copies its own labels over its record, which did not say whose label was whose.

**Fix.** The record marks each label that the server gives, with a second one, `given:KEY`. A `server` op that would change such a label, or a registered server's address, is refused,
and says to restart the server. A marked label goes once the server no longer gives it.

**Tests.** `ops/testdata/labels.txt`; `TestALabelGoesOnceItsServerNoLongerGivesIt`.

**Not chosen.** Letting the writer's label win. A server that was moved to another zone and restarted would then keep a zone that is false.

**Cost.** A second label for each of a server's own. A label that a server stopped giving under an earlier release has no mark, and stays until a writer removes it.
