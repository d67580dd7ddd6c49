# An import's guess at whole_from outlived the evidence

**Found by** an independent, model-run test of the fixes to the Pinot import, the examples and the query commands.

**How it showed.** A stream that replayed three days was imported before its first commit, and again after. The history's half-pushed last day
was still read from the history: complete, with 40 of 100 rows.

**Cause.** The importer set `whole_from` only if it was unset, and could not tell its own guess from an operator's value.

**Fix.** The hybrid table keeps the guess in `x_pinot_stream_start` too. While the two agree, an import removes both if each stream that has
committed a segment has one that ends by that time. A new start replaces the guess, and raises any other value. The import says when it does either.

**Tests.** `TestAnImportedBoundaryFollowsTheStream`.

**Not chosen.** To remove the guess at the first commit. One late row would then give the history's last day to a stream that lacks it.

**Limits.** A replay that puts old and new rows in one segment looks just like that late row, so the guess stays ("spanning", in the same test).
A remade stream's `whole_from` used to come a version or two after its segments. It is now set before them ("between").

**Cost.** One more setting.
