# Cluster identity

## Problem

Object keys are derived from shard numbers and fencing epochs, which start at the same values in every cluster. A second
cluster on one bucket therefore overwrote the first one's segments, and a compactor with another `--s3-prefix` committed
segments that no other node could read. Nothing connected a disk, a prefix and a peer.

The hard case is a log node with an empty disk on a prefix that has an owner. It is either a member that lost its disk,
which must rejoin, or the founder of a second cluster, which must not. Their flags can be equal.

## Options

| Source of the ID | Result |
|---|---|
| A hash of `ca.crt` | Changes in a certificate rotation, and two clusters may share credentials. Not built |
| A file from `logvec init` | Existing clusters have none, and their credentials are often a read-only mount. Not built |
| An entry in the system shard | Known only after the node has joined Raft, so a foreign disk has already voted. Not built |
| The prefix, read by any node with an empty disk | The second cluster adopts the first one's ID. Not built |
| **A conditional PUT creates it; other nodes take it from a peer and compare it with the prefix** | Built. A second cluster has no peer with the ID |

The cost is that an empty log node needs one running peer. It is refused only when all founders have answered without an
ID, because a silent one may be the member that has it.

## Copies of a whole cluster

Cloned disks have the right ID and names. The first version asked the address stored in the directory whether the
original still ran there. That missed a clone with new certificates or in another network, and wrongly refused a copy of a
`logvec up` directory, which includes its own store. It was replaced before it was committed: the two processes now meet
in the one thing that they share, an object in the prefix. That costs one GET per log node and second, and 2.5 s at a
start whose location has changed. A clone with an equal host name, address and path is stopped within two polls, not
before it starts; waiting at every start would have slowed every recovery.

## Upgrades

A directory without an ID claims the prefix only if that has the node's marker, and if the first 100 keys of each endpoint
hash to it. Directories that are already swapped at that first start are not detected. The first design made new query
nodes wait for an upgraded log node, which forced an order on rolling upgrades. They now start without an ID, and only
require that some cluster's markers are in their prefix.

## Versioned buckets

Refusing them would have been simpler, but S3 replication needs versioning, and the manual recommends replication. The
reply to a DELETE says whether it created a delete marker, so an unversioned bucket pays nothing and needs no further
permission. Each node deletes a probe key at its start, which also checks the two extra permissions. This ran against a
mock and against SeaweedFS 4.18, not against Amazon S3.
