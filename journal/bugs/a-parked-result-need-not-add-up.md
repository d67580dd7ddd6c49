# A parked result did not have to add up

**Found by** a model, whose new test passed although its servers gave no sums. No release had it.

**How it showed.** A server covered one of two segments, and named none as missing. With a result of over 256 KiB, the answer was `complete`.

**Cause.** The check of a reply's count of segments went by the frame's kind. A parked result has a kind of its own on the wire, and becomes a Result only as it is decoded.

**Fix.** The check goes by the decoded reply.

**Test.** `TestAReplyThatDoesNotAddUpFailsHoweverItIsDelivered` sends it in one frame, in parts and parked.

**Cost.** None.
