# The load of a sidecar's signature held up every other load

Found by an independent, model-run test of the fixes to the sidecar. The signature was removed before any release had it. [The account of that attempt](two-sidecars-on-one-engine-unload-the-last-copy.md) has the cause and the cost.
