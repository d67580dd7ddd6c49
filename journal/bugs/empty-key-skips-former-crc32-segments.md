# An empty key skipped the segments of a former `crc32`

**Found by** an independent, model-run test of routers. How it showed, its cause, fix, test and cost are in [the account of former schemes](former-scheme-with-other-key-spelling-is-skipped.md).
