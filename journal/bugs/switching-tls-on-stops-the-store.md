# Switching TLS on stopped the store

**Found by** an independent, model-run test of the operator's tools. a98e576 has it too.

**How it showed.** A store that began without TLS was stopped, and started with `--tls-dir` and https URLs. Its members waited for a leader for good, and went on dialling each other in plain HTTP.

**Cause.** Raft and the seats keep each member's URLs as they were when it joined, scheme included, and etcd dials those.

**Fix.** Only the host and port of a stored URL count. The scheme is the member's own, wherever such a URL is read, and in etcd's HTTP transports. So TLS can also be switched off.
Nothing stored changes.

**Test.** `TestStoreGoesOnOnceTLSIsSwitchedOnOrOff`, with an added member, and one that is wiped after each switch.

**Not chosen.** Updating raft's record takes a quorum first. And etcd takes up the old URLs again whenever a wiped member replays the log.

**Cost.** Three more of etcd's unexported fields are read. Every test of the package fails if an upgrade moves them.
