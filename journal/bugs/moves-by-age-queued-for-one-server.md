# Moves by age queued for one server

**Seen.** A table of 400,000 segments moved to its cold tier at just eight segments a round. In simulation, one cold server whose loads hung stopped the whole move until `--load-timeout`.

**Cause.** Once every cold server had its paced loads, all other segments chose the same lightest one, and waited for its turn. A hung server also stayed the lightest, so every segment chose it again.

**Fix.** A segment that changes its tier waits for any server, as one on a draining server does. It passes over a server that has no room, and has finished no load for a second.
So where loads are slow, a large move is spread by speed more than by share, and levelling evens that out afterwards.

| Segments moved in 30 simulated rounds, to 40 servers | All load | One hangs |
| --- | --- | --- |
| Before | 384 | 152 |
| Waiting for any server | 4,640 | 152 |
| And passing over | 4,640 | 4,464 |

**Test.** `TestAMoveToATierUsesAllOfItsServersAndGoesOnIfOneHangs`.

**Left.** A server's pace counts only loads that the balancer saw under way. One that loads within a round is thus given eight a round, in drains too.
