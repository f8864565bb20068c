# A read got 503 if its three owners had just stopped

**Found by** an independent test of operator procedures (`ready_cluster_routes_to_stopped_query_nodes.py`). `first_read_fails_on_stopped_owners.py` shows it without `up`.

**Symptom.** After `up --servers 6` was reopened without `--servers`, the first read sometimes got 503 with "connection refused" for a former query node.

**Cause.** The placement map keeps a stopped node until it expires, and a peer counts as reachable until a connection to it fails.
A route has three owners and then the local node, but a read made at most three attempts, so it never reached the local node.

**Fix.** After three failed nodes, a read or a partition runs on the local node, unless that was one of them. Reads already did so once the owners were known to be unreachable.

**Test.** `TestFirstReadRunsLocallyIfAllOwnersHaveStopped` failed before the fix, with and without partitions.

**Cost.** A read that fails on every node makes up to four attempts instead of three, and the fourth can load the collection on a node that does not own it.

**A race.** An independent reading of this fix found that `forwardOperation` selected the next node twice, and used the second result without a check for nil. It now checks the result that it uses.
`TestFailoverReturnsTheLastErrorIfTheNextNodeBecomesUnreachable` changes the reachability between the two selections, and fails without the check.
