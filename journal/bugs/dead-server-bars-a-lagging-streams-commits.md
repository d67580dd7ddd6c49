# A dead server barred every commit of a stream that lagged

**Found by** a model that tested [the fix for picks](picks-leave-out-a-restarting-server.md), which caused it. No release has it.

**How it showed.** With one server dead and a stream 7 s behind, each unforced commit got 503. So did that server's retirement.

**Cause.** The picker listed the dead server on each successor. A silent server's growing replica counts as having read up to the present.

**Fix.** That part is undone: no growing segment is listed on a stopped server. To keep it, the store would have to record that the server was never sent the order. That was not tried.

**Test.** `TestAGrowingSegmentIsNotListedOnAStoppedServer`.

**Cost.** As in 31564537, a commit during a rolling restart can leave one server with the only whole partition, or the only growing replica. Queries were refused while that one restarted, until [a later fix](a-commit-left-out-a-restarting-server.md).
