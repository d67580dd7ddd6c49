# A worker that was slow to drop unwanted rows failed the statement's next plan

**Found by** a whole run of the tests on an overloaded machine. `TestAStatementThatComesAgainIsAnsweredFromSelections` got "DuckDB was killed, since it would not stop".

**Cause.** When an answer from selections is too long, the gateway interrupts its worker and goes on to the usual plan, on the same connection. A worker that had not stopped within 0.5 s was killed, so that plan failed.
We inferred this from the statement and its error, and a paused worker then gave the same error.

**Fix.** Unwanted rows only interrupt a worker. It is killed only once its statement has ended, which the statement's timeout bounds.

**Test.** `TestAWorkerThatIsSlowToDropUnwantedRowsServesItsStatementOn`.
