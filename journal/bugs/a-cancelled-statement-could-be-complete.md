# A cancelled statement could be complete

**Found by** a model that read the code, and then cancelled a statement between the end of its work and its answer.

**How it showed.** `cancel` said that it had cancelled the statement, whose client got every row. Also, `queries` listed a statement that its own client had cancelled as a `timeout`.

**Cause.** The gateway only renamed a refusal that the cancel had caused, and the statement stayed listed until after that.

**Fix.** A statement leaves the list first, under the lock that a cancel holds. If it was cancelled by then, it is refused whatever its work gave.

**Test.** `TestStatementsCanBeExplainedTimedAndCancelled`.
