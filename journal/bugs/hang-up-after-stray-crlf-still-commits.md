# A writer that sent a CRLF and hung up still had its change committed

**Found by** an independent, model-run test of the store's promises. A writer sent CRLF after its body, as some clients do, and hung up during the
load. The change was committed.

**Cause.** net/http watches for a hang-up with one read of one byte. If a byte comes, it takes that for the next request, and stops watching.

**Fix.** While a member handles a POST, its connection answers that read only when it fails, and keeps up to 64 KiB of what arrives meanwhile for
the next request (`httpx.NoticeHangUps`). That covers imports and pipelined requests too.

**Not taken.** Polling the socket for its peer's close: `POLLRDHUP` is Linux's alone. Dropping the CRLF: a hang-up after a pipelined request would still go unseen.

**Test.** `TestAWriterThatHangsUpAfterAStrayLineBreakAbandonsItsChange`. It fails if net/http comes to watch in another way.

**Cost.** None measured. A client that pipelines and then closes its sending half loses the change under way, as one with a single request does.
