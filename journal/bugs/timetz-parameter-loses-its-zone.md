# A `timetz` parameter loses its zone

**Found by** a model that compared parameters with PostgreSQL. 31564537 has it too.

**How it showed.** In New York, `$1::timetz` read `2024-07-02 15:00 UTC` as `15:00-05`.

**Cause.** The type was missing from those whose text the gateway reads.

**Fix.** It is read as a clock and an offset.

**Test.** `TestATimeKeepsItsClockAndOffsetInEachType`.

**Cost.** A date with no offset is refused for this type, and so is a zone such as `Europe/Berlin`.

**No bug.** The same comparison found other counts for `day >= $1 AND ts >= $1`. PostgreSQL gives both uses the first one's type, so its count changes with the order of the conditions.
The gateway gives what PostgreSQL does for two literals, in either order, as 31564537 did for text in ISO form. The test holds that too.
