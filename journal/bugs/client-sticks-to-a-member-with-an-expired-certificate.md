# The client stayed with a member whose certificate had expired

**Found by** an independent, model-run test of the clients.

**How it showed.** One member of three missed a renewal. Every command, and the balancer, failed at once beside a healthy quorum.

**Cause.** An error in the TLS settings was final for the whole call, since it is usually the caller's own mistake.

**Fix.** It is final for one URL, like [any reply that is not the store's](writer-commits-to-another-store-at-a-members-address.md). The call fails once most URLs have given one, so a caller's mistake still shows at once.

**Test.** `TestApplyGoesOnPastAReplyThatIsNotTheStores`. **Cost:** none.
