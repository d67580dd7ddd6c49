# Bounding the work that a gateway does outside its workers

**Problem.** `--memory` and `--statement-timeout` are enforced by killing workers. Decoding parameters, planning and encoding answers run in
the gateway itself. Model-run testers found five small statements that took gigabytes or minutes there.

**Options.**

1. Plan in the worker, with calls back for tables and parts. That bounds every shape of statement, known or not. It needs a two-way protocol,
   and the gateway must then check each table that a worker names. It does nothing for parameters and answers, which were two of the five. It was not tried.
2. Keep the work where it is, under three rules. Count a cost before it is spent. Copy only what changes. Look at the context in each pass.

**Choice.** The second, as the smaller change that covers all five. Its weakness is that a new pass must keep the rules too, and nothing kills one that does not.
If more such statements are found, build the first.

**What is not enough.** Sharing nodes in `Node.Map` leaves a key of the whole subtree at each level, and `inline` must copy the path to every table. So `settle` drops both.
Counting an answer by its encoded bytes would refuse answers that are given today, so rows are encoded as they are sent.

**Since.** Answers that wait for slow clients [have a budget](bugs/answers-for-slow-clients-have-no-budget.md).
