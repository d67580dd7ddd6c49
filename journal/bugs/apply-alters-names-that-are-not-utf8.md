# The Go client altered names that were not UTF-8

**Found by** an independent, model-run test of the fixes to the Pinot import, the examples and the query commands.

**How it showed.** `Store.Apply` sent such a name with U+FFFD in place of each bad byte, so two names could become one.

**Cause.** `json.Marshal` does that in silence.

**Fix.** `Apply` refuses the change before it sends anything, as a query is refused.

**Tests.** `TestAChangeThatJSONWouldAlterIsNotSent`.

**Cost.** The client makes one more pass over a change's strings.
