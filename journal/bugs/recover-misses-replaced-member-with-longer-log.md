# Recover looked for a replaced member at its old address

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After `member replace`, `recover` on a member that had not restarted since did not notice that the new machine had a longer log.
An acknowledged change was lost. `restore`'s check for a store that still serves used the same list.

**Cause.** The offline commands dial the peers in `member.json`. A replacement changed a member's addresses only in its memory.

**Fix.** `learn` saves an address that has changed. A member that was down through the replacement still has the old one. For that case there is
[the second guard](recover-under-tls-takes-403-for-absent-member.md): the member with the longer log does not follow.

**Test.** `TestRecoverAsksAReplacedMemberAtItsNewAddress`, in `internal/store/consensus`.

**Cost.** One synced write on each member for each replacement.
