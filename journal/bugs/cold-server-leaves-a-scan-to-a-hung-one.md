# A cold server left a scan to a hung one

**Found by** an independent, model-run tester of SQL, who restarted all servers and paused one for 20 s.

**How it showed.** Statements waited for the whole pause. With a longer one they were refused after a minute, though every segment had a sound replica.

**Cause.** A server that has yet to decode a column says that it lacks the segments, so the router does not ask it again. A plain query would then begin again on the version that marks the hung server down.
A part is bound to its statement's version, and cannot.

**Fix.** A scan that has waited for a second is sent again, without any servers that have been marked down since its version. The cold server then answers, by the scan or in SQL.

**Test.** `TestAScanThatColdServersLeftToAHungOneIsAnswered`. Without the fix it failed in one run of two.

**Limit.** While the store is out of reach, or still hears the server, the statement waits as before.
