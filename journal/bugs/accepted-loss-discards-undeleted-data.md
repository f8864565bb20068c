# An accepted loss discarded undeleted data

**Found by** an independent test on real processes with two cells. A tenant was older than the disk copy, and was deleted and undeleted after it. After `accept-loss` for one cell,
5 of 6 such tenants had no data and no entry in the recycle bin (3 runs).

**Cause.** An undelete is a fork to new IDs, and a permanent deletion of the source. The repair of [A42](a42-accepted-rollback-damages-backups.md) copied each deletion to the shards that had lost it, and never the fork.
So a rolled-back data shard deleted its only copy, and a rolled-back catalog deleted the only names of the forks.

## The rule

Records that a data shard has kept are never discarded. The reconciliation scans the data shards, and forks each collection that no catalog lists into the recycle bin.
It needs no knowledge of the operation that was lost, and also covers lost creations, which stayed in their shards forever.

| Part | Why |
|---|---|
| Both sides store an undeleted collection's first ID and its number of undeletes | Data shards have no names. The first ID finds the name and the metadata, and the number says which side has lost the undelete |
| Data shards delay permanent deletions from the start of a history until the scan | A resumed purge is otherwise faster than the scan. That stored flag also limits the scan to one per history; the earlier repair ran at each new leader |
| Undeletes of tenants are aborted | Their steps are in up to four shards, each of which may have lost a different part |

## Rejected, by reasoning

| Option | Why not |
|---|---|
| Repeat every lost deletion as a move to the bin | The shards that kept the deletion have no source, so the entry would have only the collections of the others |
| Keep an undelete's source until the recycle age | Writes after the undelete stay unreachable, and the source counts toward the quota |
| Derive the relation from the ID | An ID has 77 free bits, or 53 with restricted filters. They cannot both identify the source among all tenants and be unique among its undeletes |
| Return salvaged collections as live | A permanent deletion and an undelete leave the same tombstone |

## What the model test found

`reconcile_test.go` runs every sequence of up to two operations on a tenant, a database or a collection, against all 15 subsets of four shards. The first version of the rule passed that.
Its random part also copies disks within operations, and returns each shard to another time. All of these needed that:

| Failure | Fix |
|---|---|
| The system shard resumed the purge after a tenant's undelete, whose catalog had lost the successor | The purge waits, and is aborted too |
| A resumed import found no source, and deleted its forks, which had later writes | `intent.AssumesCopy`: such a deletion does not count as a client's |
| Deleted collections were imported, and their database was not | An empty database in the bin lists them |
| A pending purge of a source whose successor was in a deleted database | The source is salvaged |
| The reconciliation looked up a tenant, which waited for its deletion, which waited for the reconciliation | It lists the tenants |
| The deletion of a tenant renamed a database that a shard had not hidden, without a checkpoint of that | It is marked as changed |
| An unfinished creation in that database was refused as invalid forever, which stopped the reconciliation: 1 of 50,000 rollbacks | It is refused as not found |

The two rarest data losses appeared in 2 of 15,000 rollbacks. After all fixes, 100,000 passed (`-lifecycle-seeds 10000`). Collection IDs are random, so a seed repeats only the operations.

An independent model test on real processes then found the opposite error. The permanent deletion of a live tenant also set `AssumesCopy`, so one that was acknowledged between
`accept-loss` and the scan returned the tenant's bin as a deleted tenant (2 of 7 runs). Only the purge of a recycled tenant sets it now.

The same test, with requests for the earlier resources, found a loss. A database was undeleted before the scan, which skips a source whose purge is pending. That purge removed the
collections whose creation or undelete the catalog had lost (2 of 3 runs of a dedicated script). Every undelete now needs the reconciliation, which costs it one read.

## Cost

Each undeleted collection has a map entry and a checkpoint key in its data shard. The first reconciliation of a history reads every collection once. While a shard is down after an accepted loss,
no permanent deletion finishes. A permanently deleted collection that a rollback returns stays in the bin for one more recycle age.

## Rollbacks that nobody accepts

A new tenant with a lost tenant's name could use its collections by ID. The gateway now asks the catalog about an ID that names another incarnation, so no ID locks a tenant out of its own data.
Test: `TestTenantReachesNoCollectionOfALostTenantWithItsName`.

Job epochs, slot epochs and backup IDs can still be issued again. The worst effect is a compactor that was paused across the rollback, and then overwrites a blob of the new job with its epoch. These fixes were rejected by reasoning:

| Option | Why not |
|---|---|
| Raise epochs to the restart's term, like incarnations | The lost period usually begins with a restart too. Its epochs would exceed the 2^32 that an accepted loss skips and holds, so the sweep would delete blobs of its backups |
| Skip a fixed count at each restart | Both histories skip the same count from the same disk |
| Skip a count that depends on the term | Only lowers the probability, and each restart uses a large part of those 2^32 |
| Reconcile after every restart of a majority | Every power loss would scan all collections, and delay permanent deletions until all shards run |

## An undelete that spans the accepted loss

A database's undelete could pass its check while a data shard still waited for `accept-loss`. If that shard had lost an earlier undelete of the same database, the forks found their sources missing.
Step 2 then recreated those sources, and the undelete purged them.

| Build | Runs on real processes with a loss | Model cases with a loss |
|---|---|---|
| Before | 5 of 8, with 24 to 163 of 864 collections | 22 of 1,600 |
| Each page waits for the reconciliation before its forks | 2 of 8 | 0 |
| It also waits after them, and repeats them after a loss | 0 of 10 | 0 |

The model does not detect the removal of the second wait. Two cases are untested: a page's commit that is delayed past the second wait, and a second accepted loss during the undelete of a replacement database.
A deletion can also get 501 instead of 503 for a moment, from a shard whose cluster version was rolled back.
