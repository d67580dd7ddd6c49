# The SQLite example could not load an id that it had

Found by an independent, model-run test of the examples.

**How it showed.** The engine's folder was away for 3 s. A segment whose source was gone then stayed offline, though its file was back and listed.

**Cause.** The engine listed a missing folder as empty, and `/load` always opened the `uri`. The sidecar took a lost id back only through a load. A copy that failed also left its temporary file.

**Fix.** `/segments` fails while the folder is away, and `/load` keeps a sound file that it has. Copies are made in a folder that is removed whatever happens.
The sidecar [holds a returning id again](restarted-sidecar-disowns-its-engine.md) by itself.

**Test.** `TestTheSQLiteExampleOutlastsItsSourcesAndAGapInItsFolder`, in `test/engine`.

**Cost.** None.
