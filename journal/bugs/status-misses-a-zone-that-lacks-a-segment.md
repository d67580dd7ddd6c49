# Status misses a zone that lacks a segment

**Found by** a model that reviewed the code.

**How it shows.** Under `require_zone=local`, one zone has no usable replica of a segment. That zone's queries are refused, but `status` counts no segment as unavailable.

**Cause.** The census counts the replicas that a router in any zone may ask.

**Not fixed.**

**Test.** `TestASegmentThatOneZoneCannotReadCountsAsUnavailable`, which is expected to fail.
