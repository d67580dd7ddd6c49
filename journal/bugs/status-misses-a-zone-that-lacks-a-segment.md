# Status missed a zone that lacks a segment

**Found by** a model that reviewed the code.

**How it showed.** Under `require_zone=local`, one zone had no usable replica of a segment. That zone's queries were refused, but `status` counted no segment as unavailable.

**Cause.** The census counted the replicas that a router in any zone may ask.

**Fix.** The census and the status page judge each zone that has a replica of the table. One that has no replica at all is not judged, nor is [one with no router](zone-with-no-router-fires-an-alert.md).

**Test.** `TestASegmentThatOneZoneCannotReadCountsAsUnavailable`.

**Cost.** A count makes a second pass over such a table.

**Later.** A zone with no replica at all is judged too, if the book of routers has one there that follows the table. `TestASegmentIsUnavailableIfAZoneHasNoReplicaOfItsTable` shows it.
A router that is not meant to serve such a table must now leave it out of those that it follows.
