# A long strict partition was never copied whole

**What happened.** Under `strict_groups`, the hottest partition of a simulated fleet had 4,512 segments. Eight servers each got 1,005 of them, and no more. Those parts could answer nothing, and took about a sixth of the budget.

**Cause.** A server is given 1,000 loads at once, and each plan drops the orders that are left. A copy was continued only once half of it was listed. The model also gave a part its share of the work, so it looked useful, and stayed.

**Fix.** A plan first goes on with each begun copy that is still worth its space. A part of under half takes no work in the model, so one that is given up is given back.
At 55% of the roofline, after four minutes, the p99 went from 58 to 64 ms down to 52 to 55. An idle fleet has 44 to 54.
