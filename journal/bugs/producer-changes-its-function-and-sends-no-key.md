# A producer changes its function and sends no key

**Found by** a model that reviewed the code.

**How it shows.** A producer changes its partition function, and sends no `key`. Queries by `keys` miss its rows.

**Cause.** A table's check speaks for every later segment, with a key or without.

**Not fixed.**

**Test.** `TestAKeyFindsItsRowsAfterAProducerThatSendsNoKeyChangesItsFunction`, which is expected to fail.
