# Forks and the recycle bin

**Problem.** A client can send a deletion that its program never meant, with the same bytes as a valid one
([A30](../bugs/a30-shortened-deletion-paths.md)). The only undo was a backup: up to an hour old, and restored into another cluster.

**Decision.** A deletion hides its collections, and a restore forks them to new IDs. The alternatives below were compared by reasoning, not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What does a restore return? | A fork with a new ID in the source's hash slot: one command in one shard | The old ID. A delayed deletion would hide it again, and tombstones, cached views and P3 assume that an ID never returns |
| Who ends the recycle age? | The catalog, or the system shard for a tenant | Each data shard, by its own clock. An expiry could then overtake a restore that the catalog has accepted |
| Where is the age stored? | Nowhere: the leader's flag applies to all entries | In each entry. A lower `--purge-age` would not bound the older ones |
| What does a data shard hide? | Only databases. A single collection moves to a database of its own | A flag per collection. It adds a time to every collection, and the purge of a restored database would take that database's bin with it |
| What hides a collection? | The resolution of a reference, which already reads the database | The visibility that jobs test. Flushes, rewrites and merges would each need an exception |
| How are shared bytes counted? | As the union of the partitions' shares of each range, only for collections that were forked | Per entry: a fork hides as many dead bytes, and the pack is never rewritten. For all collections: memory for every manifest entry |
| When does a restored database or tenant appear? | At once, after its last fork | Collection by collection. `get_or_create` would create an empty one in between |
| Does a restored tenant keep its own bin? | Yes, as hidden forks with their ages | No. A cleanup script that deletes collections, databases and then the tenant would lose everything |

A tenant's new name can select another catalog, and `Apply` cannot read large metadata from the disk. So the restore reads pages of
the source and sends them to the target, also within one catalog.

## Measurements

Three servers with six shards shared three cores of a machine with other load. Rows had 32 dimensions, and partitions 200,000 rows. Each target was deleted and restored three times.

| Restored | Milliseconds |
|---|---|
| Collection of 1,000 rows | 9, 18, 52 |
| Collection of 1,000,000 rows, just loaded | 9, 8, 7. Its first count then took 1,517, 1,083 and 917, because views are cached by ID |
| Database of those two | 10, 11, 356 |
| Tenant with that database | 38, 76, 11 |
| Database of 10,000 collections | 1,809, 1,818, 1,789 |
| Tenant with that database | 2,084, 2,342, 2,395 |

The first search for an ID in a slot drew 16 random bytes per candidate, and that database took 3,732, 3,531 and 3,620 ms. A counter in three bytes halved it.

## Mistakes that the tests found

- A tenant's restore removed its bin entry without purging the sources. The simulation's check that a purge of all bins leaves no hidden collection showed it.
- Moving an entry to the bin counted its configuration twice. A replica that had restarted then dropped that key, and the others kept it: 2 of 60 seeds.
- The test of delayed commands passed without the fence on imports, because the repeated import only reserved the name. It now creates that name.

One case was found by reading: a job's output for a hidden collection that is purged before the commit. Dated from the commit, it would stay for up to
1.3 times `--purge-age`. The job now stores the deletion time.

## Interrupted forks

At first a fork was only an intent. If its query node died after the commit, the leader executed it a second later, and copied the source's later deletes: 4 of about 58 forks in each of two runs.
It now takes a deletion lock. Locking the source's ID was rejected: concurrent forks and deletions would share one lock, and only an abort of all the tenant's deletions could release it safely.
Storing the source's offset in the intent fails once a flush has passed it. So each fork locks its own ID, and that lock names the source.

## Restores during a backup

A backup whose catalog preceded a restore, and whose data shard followed it, had neither the source nor the fork. These options were compared by reasoning.

| Option | Verdict |
|---|---|
| Keep the source until the running backups end | Not enough for a tenant: the system shard is written last, and can name a successor that its catalog lacks. The source would also count against the quota |
| Refuse restores during every backup | Every backup would cause 429s |
| Count restores, and repeat a backup that overlaps one | One tenant that restores in a loop would stop all backups |
| **Count them, and pause them for the repetition** | Chosen. The stored count gives safety, and the pause, in the leaders' memory, gives progress |

The count missed a fork whose source was then purged: a backup lacked 2 and 5 of 9 such collections. Counting all forks would repeat nearly every backup. So the catalog stores the
sequence of the latest fork whose source is gone, and a restore is one case of that. At first all backups shared one pause and ended each other's: 11 of 16 concurrent ones failed. Each now has its own.

## Open

- A revoked key has no bin. With the admin key, an unescaped name can still reach `DELETE T/keys/{id}`.
- A waiting write has no priority over new fork locks. Beside 32 clients that forked one source, its writes took up to 2.0 and 4.3 s instead of 0.12 s. None failed.
