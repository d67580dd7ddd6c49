# A simulation spent its ten minutes on an idle store

**Found by** CI on a loaded machine, which killed both cases of `TestAServerKeepsAsAnOrphanWhatARestoreGaveUpUnseen` after 600 s.

**Cause.** It was work, and no livelock: both had reached the scenario's last minute or so. Three members ran for the five simulated minutes
between the two restores, with nobody to hear them. Under the race detector an idle simulated second costs about 0.35 s of CPU,
and CI runs simulations at the lowest priority. The first guess, that new tickers had made time dearer, was wrong.

**Fix.** The members are killed before that wait. Their disks are wiped straight after it, and the servers and routers are already dead, so the second restore meets the same world.

| One run of the case `right clocks`, with `-race -tags invariants` | CPU |
| --- | --- |
| a69eec47, which had passed | 145 s |
| Before the fix | 137 s |
| After it | 31 s |

**Cost.** None to the product.
