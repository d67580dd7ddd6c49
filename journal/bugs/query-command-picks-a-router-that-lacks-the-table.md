# The query command picked a router that lacked the table

Found by an independent, model-run test of the commands.

**How it showed.** With one of two routers started with `--tables`, `tidemark query` and `tidemark why` of another table got `table_not_followed` half the time.

**Cause.** They asked the first router to say that it was ready, and no other.

**Fix.** After that refusal they ask another, until none is left. The refusal decides, and not a router's list of tables, since a hybrid table needs its halves too.
A router's refusal of too long a timeout, as from `--timeout 10m`, also gives the limit in minutes.

**Test.** `TestAQueryGoesToARouterThatFollowsItsTable` in `internal/cli`.

**Cost.** One more request for each router that is passed over.
