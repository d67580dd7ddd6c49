# An odd `Expires` header stopped a table

**Found by** an independent, model-run tester.

**How it showed.** A sound object that was uploaded with `Expires: 0` could not be read.

**Cause.** minio-go fails a whole reply if it cannot parse that header.

**Fix.** The transport drops it, with the others that the library parses and nothing here reads.

**Test.** `TestAnObjectIsReadWhateverItsUploaderPutInExpires`.

**Cost.** None.
