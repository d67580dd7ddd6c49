# An unload waited for a sidecar's signature, and took the last copy

Found by an independent, model-run test of the fixes to the sidecar. The signature was removed before any release had it. [The account of that attempt](two-sidecars-on-one-engine-unload-the-last-copy.md) has the cause and the cost.
