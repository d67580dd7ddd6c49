# A revert into an emptied live half hid the last day

Found by an independent, model-run test of hybrid tables. [One account](reimport-keeps-whole-from-before-the-live-half-starts.md) has the cause, the fix and the test.
