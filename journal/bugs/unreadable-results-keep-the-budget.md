# Results that nobody can read keep the budget for answers

**Found by** a model that tested [that budget](answers-for-slow-clients-have-no-budget.md). No release had it.

**How it showed.** Two tenants left large results open, and their tokens expired. Every answer of over 64 KiB was refused until one hung up.

**Cause.** A token was looked at only when a message came. Results also outlived a transaction's failure, and `COMMIT; BEGIN`.

**Fix.** A connection that waits with large results looks at its token each second, and gives them up once it has ended. The client still learns why at its next message.
A transaction gives up its results when it fails or ends.

**Test.** `TestAResultThatCanNoLongerBeReadGivesBackItsRoom`.

**Cost.** A goroutine for each such connection. A client with a valid token may still keep its share for as long as it likes.
