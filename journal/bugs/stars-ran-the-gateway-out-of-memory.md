# A chain of stars ran the gateway out of memory

**Found by** an independent, model-run tester.

**How it showed.** Thirty steps of `SELECT * FROM t a JOIN t b`, in 1.7 KB, ended the gateway and every tenant's connection in 12 s.

**Cause.** The dialect listed each query's columns in the gateway's own process, with no bound.

**Fix.** A query or a join may have 32,767 columns, and a statement 262,144 in all. PostgreSQL's 1,664 selected columns would refuse wide files that work today.

**Test.** `TestColumnsThatDoubleAtEachStepAreRefused`.

**Cost.** None for a statement within those.
