# A test took a term's first version for a repeated finish's

**Found by** a whole run of the tests.

**How it showed.** `TestAFinishThatIsInterruptedCanBeRepeated` failed once: a repeat named version 8, and the call before it 7.

**Cause.** The test's. A restarted member is ready before it writes the version that begins its term, and a finish with nothing to do does not wait for that. The member's log has that version within a millisecond of the second call.
Our first guess, the new record of a takeover, was wrong: every term begins with a version.

**Fix.** The test waits until the member leads. It demands the same of the repeat, and its kills are unchanged.
