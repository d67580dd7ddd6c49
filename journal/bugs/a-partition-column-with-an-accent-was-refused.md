# A partition column with an accent was refused

**Found by** an independent, model-run tester.

**How it showed.** pyiceberg's tables that were partitioned by `région` or `国家` could not be read.

**Cause.** A manifest's schema has its partition's names, and Iceberg's library for Go takes only ASCII there, with no option.

**Fix.** The names in a manifest's header are escaped before the library sees them. So is the second of two fixed types with one name. Fields are found by their ids.

**Test.** `TestAManifestMayHaveAnyLettersInItsNamesAndTwoFixedTypesOfOneName`.

**Cost.** One more copy of each manifest as it is read.
