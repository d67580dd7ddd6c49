# The ledger's bounds held only for each table

**Found by** an independent, model-run tester.

**How it showed.** An import of 1,200 small tables always failed on a fact of over 32 MiB. One of 150 tables, beside eight dead servers, took a member past 2 GiB.

**Cause.** A version named 512 segments of every table. Heirs had a record for each pair of tables, built anew for each entry.

**Fix.** A version's largest tables become ranges until 2,048 names are left. Heirs in over four tables are recorded once for all the copies' tables, and a version's successors are added once.

**Tests.** `TestAVersionAcrossManyTablesHasASmallRecord`, `TestADeadServersHeirsGrowNoFasterThanTheTables`.

**Cost.** More copies are in ranges, which `tidemark where` does not show.
