# The file of withheld URIs could not be imported

**Found by** an independent, model-run tester of the operator's tools.

**How it showed.** If any replica was still awaited when the store was lost, the `import` that the restore printed got a 409, and no segment got its `uri` back.

**Cause.** The lines were those of a plain read, in which an awaited replica looks switched off.

**Fix.** They are written as an export's are: only what a writer switched off is offline, and the line says so.

**Test.** `TestTheWithheldFileSwitchesOffOnlyWhatAWriterHad`.

**Cost.** None.
