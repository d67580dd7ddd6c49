# A large revert of a live half was refused

Found by an independent, model-run test of hybrid tables. [One account](reimport-keeps-whole-from-before-the-live-half-starts.md) has the cause, the fix and the test.
