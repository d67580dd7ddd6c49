# A topic's types misread its values

**Found by** an independent, model-run tester.

**How it showed.** A field that had been a string came as an object. The partition stopped, and the advice was a wider type. `JSON` was accepted, and then each query of the column's sealed values failed.
Times as Go writes them, with nanoseconds and a zone, got a type with no zone. A record with a byte order mark stopped its partition.

**Cause.** "Wider" was DuckDB's word on a union. Its cast parses text to make JSON, and puts a time with no zone in the query's. Streams had no type for an instant in nanoseconds.

**Fix.** Those two casts are refused for a sealed column. A topic's `VARCHAR` takes any value as its JSON text, so it stops no partition, and is a cure for every other type.
Stream files still need a string there, since their producer declared it. Streams have `TIMESTAMPTZ_NS`, and a topic infers it.

**Tests.** `TestASealedColumnTakesOnlyATypeInWhichItsValuesMeanTheSame`, `TestAColumnOfTextTakesAnyOtherValueAsItsJSON`, `TestATimeWithNanosecondsStaysAnInstant`, `TestARecordMayBeginWithAByteOrderMark`.
