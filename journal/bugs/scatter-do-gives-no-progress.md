# `scatter.Do` was complete over a growing segment with no progress

Found by an independent, model-run test of the clients and Go packages. `Outcome.Progress` was 0, and a `Send` had no way to give one.

**Cause.** Progress came only in a `Report`, which `Do` has none of. The rule that a reply over a growing segment needs one was left to the caller,
and only the stock router kept it.

**Fix.** A result can be a `scatter.Progresser`. The run itself fails a reply that covers a growing segment and gives no progress, and the refusal's
`Message` says so. Changing `Send`'s signature would have broken every broker, even those with no stream.

**Test.** `TestDoIsCompleteOverAGrowingSegmentOnlyWithItsProgress` in `scatter`.

**Cost.** Upgrade step: a broker on `scatter.Do` or `Run.Reply` that reads growing segments must give its result a `StreamProgress` method, or those
queries are incomplete.
