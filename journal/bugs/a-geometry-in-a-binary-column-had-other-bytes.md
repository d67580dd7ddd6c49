# A geometry in a binary column had other bytes

**Found by** an independent, model-run tester.

**How it showed.** In a Delta table made from a GeoParquet file, a big-endian point came back little-endian.

**Cause.** DuckDB reads a column that the file's `geo` note names as a geometry, and writes that in its own byte order.

**Fix.** That note is renamed in the fetched copy. DuckDB's switch would have done it for the whole database, in which plain files need their geometries. A column of Parquet's own geometry type is refused by name.

**Test.** `TestAGeometrysBytesStayAsTheyAre`.

**Cost.** None.
