# A long `--statement-timeout` refused every statement

**Found by** an independent, model-run tester of SQL clients.

**How it showed.** With 10 minutes, each that read a table got `not_ready`.

**Cause.** Parts asked the router for more than its 5 minutes.

**Fix.** A part asks for at most that.

**Test.** `TestAPartKeepsToItsRoutersLimitsAndSaysWhichItMet`.

**Cost.** One part still has only 5 minutes.
