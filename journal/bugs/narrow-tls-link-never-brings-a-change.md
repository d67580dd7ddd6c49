# A router on a narrow TLS link never got a large change

**Found by** an independent, model-run tester.

**How it showed.** At 15 KB a second, a change of 127 KB had not arrived after 90 s and over 180 new connections. Without TLS it took 12 to 21 s.

**Cause.** TLS gives its reader nothing until a record of 16 KiB is whole. Two or three sessions shared the link, so each was closed as silent, and what it had brought was thrown away.

**Fix.** Under TLS a member writes its feed in records of 1,400 bytes. Counting bytes below TLS would also do, but would need each follower's dialer, which an embedding program supplies.

**Test.** `TestNoTLSRecordIsLongerThanAPacket`.

**Cost.** Under TLS, a system call and 22 bytes for each 1,400 of a long frame. Most frames are shorter than that.
