# A result that was lost late took a stream's new results with it

**Found by** two tests of streams on overloaded cores, once each. It was never released.

**How it showed.** A stream broke off as `incomplete` after one fault, though a server had all its segments. In one run that server had come back at another address.
In the other it had replied 410, most likely because the router had replaced a silent connection.

**Cause.** When a parked result could not be fetched, the router gave up every result that waited on the same *server*. A reply from the old connection can
be taken after that. Its own loss then took the results that the new connection had made again. A server is asked again only once, so their segments were missing.

**A wrong guess.** The scripted server built up to 80 MB on its loop, so two silences of 3 s seemed a likely cause. Forced silences did not reproduce it. That server now writes beside its loop all the same, as an engine must.

**Fix.** Only results that came on the same *connection* are given up.

**Test.** `TestAResultThatIsLostLateCostsNoneThatItsServerHasMadeAgain` sets that order, and failed before the fix.

**Cost.** If a silent server holds results of two connections, a stream waits 3 s for each.

**Limit.** A result that is itself lost twice on its only server still ends the stream.
