# Backups: what is kept, and how a restore starts

## Problem

Manifests live in the log shards, so the object store alone restores nothing, and compaction deletes the blobs of an old
manifest. Only the chosen design was built. The alternatives below were rejected by reasoning, and have no measurements.

## Keeping the blobs

| Option | Result |
|---|---|
| Stop the deletion queue at the oldest backup's position | One comparison in `canDeleteBefore`. But it keeps all garbage for the whole retention: 24 hours of writes times a write amplification of 2.8 to 5.1, almost none of it in any backup |
| Copy the blobs into each backup | The cost follows the data, not the change |
| **A hold is an interval of shard time** | A blob is held if its life, from its commit to its last reference, overlaps the interval. That is two timestamps per blob and no list per backup. A held blob stays in the shard's object table, which is what the orphan sweep consults |

The hold is opened before the checkpoint and sealed after it, so any replica that has applied the opening entry may write the
checkpoint, at any later index. The same holds make an export safe with `--deletion-delay 0`.

The first design had no registry: a hold without a manifest would be released after a timeout. A creator that pauses
for that long could then publish a backup whose blobs are gone. The registry on the system shard makes the commit and the drop
exclude each other, as `CommitJob` and `RevokeJob` do. The wall clock only decides when a backup is due or expires.

## A short deletion delay

Turning the schedule off when `--deletion-delay` is short would silently remove backups from an operator who only wanted to
save space. Capping the retention at the delay would make them useless. With exact holds neither is needed: the first backup
comes after one interval, and blobs written after a backup are deleted as before.

## Unchanged shards

The applied index does not tell whether a shard has changed: elections, the orphan sweep and the hold's own two entries
advance it. The replica hashes its keys instead, without the shard time, the holds and the deduplication table. A second backup of
an idle cluster wrote 0 bytes in 0.16 s. A changed shard is written whole: 16.4 MB for 100,200 collections, which extrapolates to
0.5 GB an hour for 3 million. Differences per key would save little beside the uncompacted log, which was 400 to 500 MB at the
end of that load.

## Restore

| Option | Result |
|---|---|
| Replay into a running empty cluster | It serves a partial state meanwhile, and its compactors can delete a pack before all its collections have arrived |
| Write the log nodes' directories | It must run on every host, and ties the backup to the WAL's format |
| **An initial state in the new bucket** | Founders already read the store at their first start. They load the keys as their checkpoint at index 1. A node that later loses its disk has a marker, and rejoins by snapshot instead |

The state must then refer to no Raft entry, so the restore flushes the tails as delta segments through the machine's own
`acquireJob` and `commitJob`.

A cut across shards would need a pause of catalog changes. Instead, deletions win, and the catalog decides the rest. The system
shard is written last, so a tenant that a catalog has and it lacks was deleted. That alone lost records beside a swap, so backups now [take a cut](../bugs/k24-backup-beside-swap.md).

Collection tombstones expire by the catalog's intent sequence. A data shard's later checkpoint can have seen sequences
that an earlier catalog checkpoint has yet to issue, and would refuse every new collection as deleted. A restored catalog
therefore skips 2^32 sequences. The test restores an early checkpoint of each shard with late ones of the others.

A restored cluster has its source's collection IDs, so a surviving query node would extend its cached views with another history.
Each restore therefore writes a random ID into every shard. Leaders stamp it on replies and require it in envelopes, and a client
keeps the first that it sees. Checking only during leader discovery would miss a client that redials the same address without an error.
