# A stream that was made again hid the history's last day

**Found by** an independent, model-run test of the fixes to the Pinot import, the examples and the query commands.

**How it showed.** Pinot's real-time table was made again a week after its first import. After `import --prune`, the history's last day was complete with 0 of 100 rows.

**Cause and fix.** The earlier stream's `whole_from` was kept. See [the account of that guess](guessed-whole-from-outlives-the-evidence.md).

**Tests.** `TestAnImportedBoundaryFollowsTheStream`, "remade" and "stated".

**Cost.** An operator who knows that a new stream goes back further must say so after its first import.
