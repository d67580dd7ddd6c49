# Removing a token key closed no open connection

**Found by** a model's review of the stated limits.

**How it showed.** A PostgreSQL connection went on reading until its token's `exp`, which whoever holds a leaked key can choose.

**Cause.** The keys were read only when a connection began.

**Fix.** `Grant.Ended` reads them again at each message and statement. It checks the signature again only if they have changed.

**Test.** `TestATokenIsCheckedAgainstTheKeysThatTheFileHasNow`.

**Cost.** One small file is read for each message. While the file is broken, connections that send anything are closed.
