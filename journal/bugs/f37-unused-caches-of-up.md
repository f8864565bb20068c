# F37: `logvec up` kept deleted records in the caches of its earlier mode

**Found by** an independent test of operator procedures (`up_with_servers_keeps_deleted_data.py`).

**Symptom.** After a switch to or from `--servers`, a deleted document stayed in `query-0/` or `log-0/cache/` without limit.

**Cause.** Only a running node purges its disk cache.

**Fix.** Each start erases the cached blobs of the nodes that it does not run. That also covers lower node counts, and the cache of a removed server.

**Test.** `TestOnlyTheCachesOfUnplannedNodesAreRemoved` fails if `removeUnusedCaches` removes nothing. Only the script covers its call at a start.

**Cost and limit.** Such a node returns with a cold cache. The log directory of a removed node is not erased.
