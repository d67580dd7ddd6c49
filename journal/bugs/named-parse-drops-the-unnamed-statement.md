# Preparing a named statement dropped the unnamed one

**Found by** an independent, model-run tester of SQL clients.

**How it showed.** Running the unnamed one then got 26000.

**Cause.** `parse` deleted it whatever the new name, as `bind` did the unnamed portal.

**Fix.** Each is deleted only for another with no name.

**Test.** `TestPostgreSQLsProtocol/prepared`.

**Cost.** None.
