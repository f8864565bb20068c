# The restore of one tenant

**Problem.** Recovering three rows took the restore of the whole cluster, an export and an import.

## Options

Only the last one was built.

| Option | Why not |
|---|---|
| Refer to the backup's segments from a new manifest | A pack holds other tenants' deleted data, which would then outlast `--purge-age` |
| A compactor job that copies the segments | It skips reindexing, but needs a new command, job kind and cluster version, and a compactor that loads checkpoints |
| Export to a file and import over HTTP | It encodes every vector as text twice, applies today's request limits to old records, and needs the admin key beside the nodes' credentials |
| **Fold the segments in the command, and append binary batches** | Chosen. It reuses the export's snapshot and the ordinary append, and changes no stored format. The cluster indexes the records again |

## Publishing

A rename of the staging collection would keep its ID. A restore that is paused while a second run finishes would then add records that a client has since
deleted. Idempotency keys do not prevent that: they expire, and the paused process would get a new issue time. A fork has a new ID, and the staging
collection is deleted permanently. `TestPausedRestoreReturnsNoRecordAfterAnotherHasFinished` pauses the restore before each of its commands.

A read of the marker before each creation was not enough: a run that was paused between the two recreated a deleted database, or the marker itself.
Creations now carry the tenant's deletion epoch of that read, and the deletion of the marker raises it. A condition on the marker's existence could not
fence the marker's own creation. The restore of one collection does not raise the epoch, because parallel restores into one tenant would fence each other.

## The resume position

- The staging collection's head offset is too high: a repeated batch and each expiry take offsets too.
- Its row count is a safe lower bound, but only a query node knows it, and expired records lower it.
- A local file does not survive the machine.
- **Chosen:** the staging collection's metadata, written once per second. A stale value is only lower. The fork gets the real metadata in its own command,
  so no delayed update of the position can replace that.

## Expired records

The command could omit them by its own clock, but a wrong clock would then drop live records. They are appended with their times, and the shard's clock removes them.

## What it reads beyond the tenant

A checkpoint has one checksum and no index, so a shard's keys and its log are read whole or not at all. The shards that are not read get empty images,
so the same code as for a whole cluster reconciles the checkpoints.
