# The retry of an import switched on a replica that a writer had switched off

An independent, model-run test of imports found it. The first run had committed, and its caller had not heard so. The manual promised a 409.

**Cause.** The retry asked only whether a writer had changed a segment's data. A change of replicas is noted apart, so that an import need not give way to a balancer.

**Fix.** A retry is also refused if it would set the servers of data that stays, and a writer has changed those since the first run began. `TestARetriedImportUndoesNoChangeOfReplicas` shows it.
A line that brings other data still goes to the servers that it names, as in the first run.

**Cost.** Beside a balancer, a retry of a file that names servers more often needs a new file or `force`.
