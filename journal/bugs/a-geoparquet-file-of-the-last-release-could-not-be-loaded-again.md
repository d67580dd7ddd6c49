# A lake's GeoParquet file that 0.7 had loaded could not be loaded again

**Found by** an independent, model-run tester of [the fix for geometries](a-geometry-in-a-binary-column-had-other-bytes.md). No release had it.

**How it showed.** A server came back on the new build with an empty disk. Its replica never came online, and queries were refused.

**Cause.** A server took its digest from the fetched copy, after it had renamed the `geo` note there. The store had 0.7's digest, of the file as it is, and lists no replica with another.

**Fix.** The digest is taken as the bytes come.

**Test.** `TestTheDigestOfALakesFileIsOfItsOwnBytesThoughItsCopyIsChanged`.

**Cost.** Files of deletes are hashed too. A data file is read once less.
