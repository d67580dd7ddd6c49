# A restore died over the database that it was to replace

**Found by** an independent, model-run tester of the fixes to members and restores.

**How it showed.** `restore` ended in a panic or a bare exit if its folder's database was missing or empty, or had one wrong byte in a record. 31564537 went on.

**Cause.** To name the last version that it gives up, a restore runs etcd on a copy of the log. Only the pages were checked first, and etcd ends the process over much else.

**Fix.** etcd does that through its logger, so `consensus/crash.go` gives it one that returns the cause as an error. A restore names the damage and goes on. `recover` and `--join` refuse in words.

**Tests.** `TestADamagedDatabaseIsNamedAndBarsNoRestore`.

**Cost.** The stopped etcd keeps its memory and its copy's disk space until the command ends. A plain panic in one of etcd's own goroutines is not caught.
