# A repeated array parameter took gigabytes before it was refused

**Found by** an independent, model-run tester.

**How it showed.** `n = ANY($1)` in 5,000 places, with 20,000 items, grew the gateway by 2 GB.

**Cause.** `syntax.Fill` copied the list for each place, and measured the tree afterwards.

**Fix.** It counts each value as it puts it in, and stops at the limit. Reading an array does the same for its items.

**Test.** `TestAParameterIsCountedBeforeItIsCopied`.

**Cost.** One more walk of each value.
