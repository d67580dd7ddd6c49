# A named partition was skipped once the count had been removed

**Found by** an independent, model-run test of a record against the promises. How it showed, its cause, fix, test and cost are in [the account of former schemes](former-scheme-with-other-key-spelling-is-skipped.md).
