# M13: HAProxy kept routing to an isolated query node

**Found by** an independent test of the connectors, by a model.

**Symptom.** A node had lost its links to the cluster, but not to HAProxy. Requests for 4 to 7 of 18 collections timed out for minutes.

**Cause.** The node stayed ready for `--key-cache-timeout`, and HAProxy also polled its old table.

**Fix.** A query node is not ready once no shard has answered a linearizable read for 3 s (`reachability.go`). The periodic read of the tenants is that evidence. Only if it is a second late does the node probe data shards.

**Rejected.** The system shard alone would make every node unready when one cell fails. Any answer of a log node would not do, because a server reaches its own.

**Tests.** `TestIsolatedServerIsNotReady`, `TestServersStayReadyWithoutTheCellOfTheSystemShard`. On real processes, none of 720 requests through HAProxy failed from 12 s after the isolation.

**Cost.** While no shard has a quorum, every query node is unready, so a Kubernetes Service refuses connections. HAProxy [still sends them requests](m14-handshakes-mark-nodes-down.md). Without the system shard, each node sends four small reads per second.
