# Answers for slow clients have no budget

**Found by** a model's reading of the code.

**How it showed.** Each client that read slowly, or kept a result open, held up to 256 MiB of a gateway's memory. Nothing bounded their sum.

**Cause.** A statement gave back its place when its answer was whole, and not when that had been sent.

**Fix.** An answer of over 64 KiB is charged to a budget of the size of `--memory`, until it is sent or given up. One tenant may have half.
The router's budget was not reused, since it drops clients that pause, as one with a cursor may.

**Test.** `TestAnswersThatWaitForSlowClientsKeepToABudget`, `TestOneTenantsAnswersLeaveRoomForAnothers`.

**Cost.** Past the budget, a large answer is refused as `overloaded` after its work is done. Those that are still being built are bounded only by the number of workers.
