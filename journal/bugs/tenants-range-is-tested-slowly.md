# A tenant's statements with a time range took over ten times as long

**Found by** an independent, model-run tester, before a release had it.

**How it showed.** On 12 million rows, a filtered token's `count(*)` over four days took 4.2 s, where 0.7 took 0.28 s. One hour took 1.2 s, against 0.1 s. The machine was busy.

**Cause.** Servers had begun to [keep a tenant's rows to the range](../hiding-which-files-are-read.md). They turned each row's time into milliseconds by a division of 128-bit integers.

**Fix.** The range is turned into the column's own unit, once, and each row is compared with that. The two statements now take 0.13 s and 0.08 s. An unconverted hybrid table's halves use the same condition.

**Test.** `TestATenantsRangeIsTestedWithoutWideArithmetic`, and `TestDuringAgreesWithMillis` for each type and unit.

**Cost.** None. The newest rows of data that is years old still take 0.9 s against 0.7's 0.3 s, since three ranges near the present are tried first.
