# A12: a copied `logvec up` directory destroyed its original

## How it showed

Found by the independent test of cluster procedures. In `up_copy_corrupts_original.py`, the copy ran on another port and exchanged Raft
frames with the original, whose 30 collections became unreadable. That took one of three runs on the unfixed build.

## Cause

The copy has the same cluster ID and credentials, and its stored addresses name the original's nodes. It has its own object store, so no
registration detects it.

## Fix

`logvec up` gives its nodes its port as a scope, which is part of the ALPN protocol. Such a node connects neither to another scope nor to an
earlier release. A node that was started by hand has no scope, and can still join.

The same copy can be made on several hosts, from disks and a bucket. A log node whose location has changed is therefore refused if a process
with its name and cluster ID answers at the registered address.

## Test

`TestCopyOfADirectoryCannotReachItsOriginal` and `TestCopyWithItsOwnBucketIsRefusedIfItReachesTheOriginal`.

## Cost and limits

None in operation. A copy that runs an earlier release still reaches the original. A copy on several hosts that starts beside a stopped
original is a move.

## Rejected

A list of the addresses that a node may dial. It would have excluded nodes that join a local cluster by hand.

## Nodes that joined by hand

An independent test of this fix showed that such a node accepted every scope, and so connected the copy with its original
(`up_copy_reaches_manually_added_node.py`). It now accepts only the first scope with which its own handshake with a seed succeeds.
`TestNodeWithoutAScopeAcceptsOnlyTheScopeOfItsSeeds` fails without that. Two nodes that both joined by hand, one on each side, can still connect.

## Regression: a restart without a seed

Found by reading that change, and reproduced with `added_node_refuses_up_without_seed.py`, which passes on `e462288`. The scope was only in memory.
A node that restarted while its seeds were down refused every node of `logvec up`, and was not ready although all members of its shards ran.

The node now stores the scope and its seeds in `connection-scope.json`, and accepts that scope without a probe while `--seeds` is unchanged. A process still
accepts only one scope. `TestRestartedNodeAcceptsTheRecordedScopeWithoutASeed` fails without the record. It costs one file write, and none outside `logvec up`.
