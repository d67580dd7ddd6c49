# replicas=all was accepted beside strict groups

**Found by** an independent, model-run tester.

**How it showed.** The balancer then passed over the table in silence.

**Cause.** Each setting was checked alone.

**Fix.** A change is refused if it leaves settings that do not go together.

**Test.** `TestAWriteIsRefusedOnceARivalHasMadeItFalse`.

**Cost.** None. A table that has them already is still passed over until one is removed.
