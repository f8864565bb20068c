# The test of a system shard outage sometimes failed

**Found by** a run of the package's tests. `TestNodeWithoutSystemShardCreatesNoCollection` then failed in 3 of 160 runs on `4e66623`, and in 7 of 160 on `0896935`.

**Cause.** It is in the test. It needs a tenant whose catalog and collection are in the reachable cell. Four of its eight catalogs are, and a collection's shard is random,
so one run in 16 had none. In a traced failure, all eight errors named shards of the isolated cell.
The subject of `0b11fc3` blames the key cache, which is wrong: that lasts five minutes, and the requests took at most 80 s.

**Fix.** The test has 24 tenants, and the same checks for each. It passed 474 of 474 runs.
