# `member list` hung on a paused member

**Found by** an independent, model-run test of the commands under faults. With the first member of `--stores` paused, `member list` printed
nothing for 70 s. `member add`, `remove` and `replace` had the same loop.

**Cause.** The commands tried members in turn, with no deadline.

**Fix.** `member add` may rightly take minutes, so the call itself has no deadline. The command probes the member's health before the call and each
second during it, and goes to the next member after 3 s of silence. Probing first also keeps a request out of a paused member's socket, where it
would be carried out whenever that woke.

**Test.** `TestMemberCommandsPassOverAPausedMember`. **Cost.** One more request for each member tried.
