# A copy from 31564537 kept its rounded decimals

**Found by** a model's reading of the code.

**How it showed.** That release loaded [a decimal of over 38 digits](sql-load-changes-or-refuses-a-type.md) as a double, and an upgraded server went on answering from it.

**Cause.** Only a load looked at the source's types.

**Fix.** After its start, a server reads the source's footer for each such copy that has a double, and records what it found. A statement that reads a rounded column is then refused. To give the copy up would have refused those that do not read it too.

**Test.** `TestDecimalsThatTheLastReleaseRoundedAreNotRead`.

**Cost.** One footer for each such copy, once. Until that is read, or if the source is gone, the copy is served as it is: nothing in it shows the rounding.

**Open.** `TestDecimalsThatTheLastReleaseRoundedAreNotReadOnceTheirFileHasGone` shows what remains, and is expected to fail.
It also shows that the copy of the decimal 9007199254740993 has the very bytes of the copy of the double 9007199254740992. That release described both as `DOUBLE`, and kept only a hash of the source.
So both are served or neither. We tried neither: it refused a true double whose copy was the last, and what a release has stored must stay readable.
