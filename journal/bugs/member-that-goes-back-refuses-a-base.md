# A member that goes back refuses changes with a base

**Found by** an independent, model-run tester.

**How it shows.** A member goes back to 97b36fe6 after HTTP writers have begun to send `base`. Their changes get a final 400, even the repeat of one that was committed. While it leads, every member says so.

**Cause.** Only the Go client sends the change again in the old form. A member forwards the body as it is.

**Not fixed.** A new member could rewrite it for an old leader. That was not tried. An old member cannot be mended, so writers must go back first. The test's old leader is a fake.

**Test.** `TestAChangeWithABaseCommitsUnderALeaderThatHasGoneBack`, which is expected to fail.
