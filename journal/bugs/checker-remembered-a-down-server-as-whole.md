# The lab's checker remembered which servers were down

**Found by** an independent, model-run test, which traced a failure in CI.

**How it showed.** Five of 53 recordings with two balancers had violations of the rule `strict`, though their plans were right.

**Cause.** The checker remembered a partition's whole servers until the partition was next edited. But that answer also depends on which servers are down. It could hide real violations too.

**Fix.** It remembers only which servers every segment lists, and applies their states at each version.

**Test.** `TestAServerIsWholeOnlyWhileItIsUpWhicheverVersionIsAskedFirst`.

**Cost.** None to the product.
