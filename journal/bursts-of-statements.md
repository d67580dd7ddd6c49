# Bursts of statements

**Problem.** In an open loop at nine tenths of its peak, a gateway refused statements for `--max-statements`. At 6,500 a second, any pause of 40 ms gathers 256 of them.
A tenant's share is 32 by default, so a dashboard with more panels than that was refused on an idle gateway.

| Option | Verdict |
| --- | --- |
| Raise the default | Not built. A statement under way may hold results, so the limit bounds memory. It would also do nothing for a tenant's share. |
| Let statements wait until their timeout | Not built. Under an overload every answer would take a minute. |
| **Wait up to 1 s, and refuse newcomers once the line has not been empty for 1 s** | A burst is absorbed. An overload is refused, and the line then drains. |

The figures are in simulated time, from `places_test.go`: 10 s of even arrivals at a gateway that answers 5,000 a second.

| Load | Outcome |
| --- | --- |
| 4,500 a second, with a pause of 150 ms, which gathers 675 | None refused. With no line, 420 are. |
| One tenant with 8 places, at 1,000 a second, with a pause of 100 ms | None refused. With no line, 93 are. |
| 7,500 a second | Over 49,000 of a possible 50,000 or so answered, each within 1.1 s |

**Cost.** Under a lasting overload an answer may wait up to a second, where it used to be refused at once. The comparison with peers, which showed the refusals, was not run again.
