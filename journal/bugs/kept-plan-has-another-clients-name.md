# A kept plan had another client's name

**Found by** reading, after [the shelved work was merged](../merging-the-shelved-work.md). It was never released.

**How it showed.** After one client had run `SELECT max(tenant) FROM events WHERE tenant = current_user`, every other got the answer for that client's name.
`SELECT user, count(*) FROM events` showed them the name itself. A token's filter still held, since servers apply it apart from the plan.

**Cause.** A plan's key is the statement after the session's values have gone in. But a bare `current_user` may be a column, so it gets its value later, as names are resolved.

**Fix.** A planner that fills in such a keyword keeps no plan, description or casts.

**Test.** `TestAKeywordOfTheSessionIsTheClientsWhereverItIsNoColumn`, which now asks as three clients.

**Cost.** Such a statement is planned afresh each time.
