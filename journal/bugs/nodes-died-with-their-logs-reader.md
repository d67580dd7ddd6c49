# Nodes died when the reader of their log had gone

**Found by** an independent, model-run tester, after a report of the same fault in Kubernetes.

**How it showed.** A member, a gateway and two servers logged to one pipe, as under journald, and its reader ended. Each was killed by SIGPIPE at its next line, which comes just when something else has failed.

**Cause.** Go ends a program whose write to descriptor 1 or 2 finds no reader, unless the program has claimed that signal. Neither program had.

**Fix.** Both claim it as they start, for every command. We had meant to list the long-running commands, but a new one could be left out, and a restore should not die of its log either.
A write to standard output that finds no reader gives the signal back, so `| head` works as before. Lines that cannot be written count as dropped.

**Test.** `TestANodeOutlivesTheReaderOfItsLog`, `TestALogWhoseReaderReturnsSaysWhatItDropped`. `TestACommandWhoseOutputNobodyReadsEndsAsAPipelineExpects` holds what did not change.

**Cost.** None known.
