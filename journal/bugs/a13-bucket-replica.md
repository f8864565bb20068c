# A13: a replica of the bucket was accepted

## How it showed

Found by the independent test of cluster procedures. In `replica_bucket_is_accepted.py`, a compactor with the endpoint of a copy committed
its segments there, and 12 of 30 collections became unreadable.

## Cause

The check of the prefix compared only immutable objects, which replication copies.

## Fix

Compactors, log nodes and backup commands write a random key to every endpoint, and ask the log nodes to read it. Their other writes wait for the
answer. Only a log node that has itself passed decides. After a restart of all nodes there is none, so a majority of the system shard's
replicas decides.

## Test

`TestWriterWithAReplicaOfTheBucketIsRefused`, and `TestWriterAcceptsALogNodeThatReadsNoNonce` for upgrades.

## Cost and limits

One PUT and one DELETE per endpoint at a start, and a GET on each log node that is asked. A compactor needs a log node that reaches the
object store.

Log nodes of earlier releases cannot read a nonce, and count as agreeing. A replica that copies objects back to its source within
milliseconds would pass. Query nodes write nothing, and are not checked.

## Rejected

- A nonce that the log node writes: replication would copy it.
- A majority of the founders: they may all be retired.
- The leader of the system shard: one leader with a wrong flag would stop all other nodes.
