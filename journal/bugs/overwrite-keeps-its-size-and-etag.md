# An overwrite that keeps its size and ETag is not seen

**Found by** the model that fixed [ETags that are placeholders](overwritten-object-keeps-its-etag.md).

**How it shows.** An S3 server keeps an object's ETag, other than all zeros, over an overwrite of the same size. Answers can come from the old bytes. Write under a new name.

**Cause.** An object's bytes are known by its ETag and size.

**Not fixed.** To put its time in `content` would reload every object, and released servers would refuse it.

**Test.** `TestAnOverwriteShowsThoughItKeepsItsSizeAndETag`, which is expected to fail.
