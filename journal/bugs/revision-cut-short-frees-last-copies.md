# A leader that died within a revision let last copies go

**Found by** an independent, model-run tester.

**How it showed.** A dead server had 30,000 copies in a chain of compactions, and one revision wrote them all off. That took several versions, and the leader was killed after the first few.
The chain's last successor then died too. The first server returned, and unloaded 21,809 of its copies. Release 0.7 does the same.

**Cause.** A revision deleted the latest entries first. Those that were left led nowhere, which is how a plain drop looks. They still named the copies, so the server's heirs were not consulted.

**Fix.** The earliest entries go first. So wherever a revision stops, each entry that is left has all those that it leads through.

**Test.** `TestARevisionThatIsCutShortFreesNoCopy`.

**Cost.** None.
