# A new live table erased a `whole_from` that was stated with it

Found by an independent, model-run test of hybrid tables. [One account](reimport-keeps-whole-from-before-the-live-half-starts.md) has the cause, the fix and the test.
