# To vouch for a Pinot view turned off the store's guards

**Found by** an independent, model-run test of the fixes to the Pinot import, the examples and the query commands.

**How it showed.** A view alone needed `--force`, which also lets an import shrink a table, give up a last copy and move a boundary past rows.
And a `--force` given for one of those skipped the checks of Pinot's files.

**Cause.** One flag stood for two decisions.

**Fix.** `--trust-view` vouches for the view, and `--force` speaks only to the store.

**Tests.** `TestTrustingAViewIsApartFromForce`.

**Cost.** A script that prunes by a view alone with `--force` needs `--trust-view`.
