# Engines write their results

**Problem.** A `QueryFunc` returned its body as a slice. An engine that gave that slice to a pool with `defer` did so before the
server could copy it, and one query could get another's rows. The manual forbade it, which mended nothing. The list of missing ids
and the sums were returned by reference too, and `FinishAsync` had the same gap.

| Option | Outcome |
| --- | --- |
| Copy just after the return, into memory taken beforehand | This was the released design. It narrows the gap, but a test that stops a query between its `defer` and its return gets the wrong rows in every run. |
| Add a writer, and keep `Body` for old engines | Old engines keep the bug, and nothing tells them. |
| An `io.Writer` for the body alone | My first plan. A pooled list of missing ids would still drop or double a segment. |
| One `Result` whose methods all copy | Chosen. No memory of the engine's is read after a call returns. Old engines fail to compile, which is the only refusal that reaches them. |

Three details:

- Calls are reused, so a `QueryFunc` gets a `Result` of its own. A goroutine that writes late gets an error, and cannot reach the next request.
- A write past the limit is remembered. Otherwise an engine that ignored the error, and then wrote a closing bracket, would send valid JSON with a hole.
- Missing ids and progress may be given after the body. So the server can later send a body as it is written, with no change to engines. Today it sends at the return.

**Cost.** A body over 64 KiB is copied once more. Smaller ones were copied already, except for an `Engine`'s. This was not timed alone.
