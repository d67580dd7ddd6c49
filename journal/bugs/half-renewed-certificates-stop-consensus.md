# Half-renewed certificates stopped the whole store

**Found by** an independent, model-run test of the operator's tools. A renewal had replaced the leader's certificate and not its key, and the leader
said that it kept the old ones. When it later stopped etcd to compare logs, it could not start it again. Its log was the longest, so the others waited.

**Cause.** etcd was given the paths of the operator's files, and read them itself. A file that began with a byte order mark failed there too.

**Fix.** etcd dials with the credentials that the member keeps. It takes only paths, so the authorities, which are public, are copied to the member's folder
before each start. For the certificate and key it reads empty files, and its unexported hook for parsing them answers from memory.

**Not taken.** Copying the key too, which needs no hook, but moves a secret from wherever the operator keeps it to the data disk.

**Test.** `TestEtcdRunsOnTheCredentialsThatItsMemberKeeps`. It also fails if an upgrade of etcd moves the hook. **Cost.** One small file in the folder.
