# K36: `accept-loss` could not reach a waiting `logvec up`

**Found by** an independent test of the operator's procedures, by a model.

**Symptom.** After a rollback had lost an added shard, `accept-loss --offline` said to repeat the command on the running cluster. That failed with `no cluster is running in --data-dir`, as did `cluster status`, and the cluster stayed unready.

**Cause.** The commands read their addresses from `cluster.json`. `logvec up` writes that once every node is ready, because scripts wait for it, and the nodes waited for the command.

**Fix.** `up` writes `addresses.json` before it starts the log nodes. Commands that reach log nodes or the object store read that first. `cluster.json` is unchanged.

**Test.** `TestStatusReachesALocalClusterThatIsNotReady`. The finder's script failed without the fix, and passed 3 of 3 runs with it.

**Cost.** One more file in the data directory.
