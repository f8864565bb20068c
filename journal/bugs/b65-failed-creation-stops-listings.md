# B65: a failed creation stopped the listings of its database while disks were full

It is fixed for creations, and open for deletions, forks and undeletes.

**Found by** an independent test of histories (`failed_creation_stops_listings.py`).

**Symptom.** With two of four log disks full, a creation failed after the catalog had committed it. Every listing of that database then got 503 until there was space.

**Cause.** A listing had to complete unfinished creations, which writes to their data shards. Otherwise a listed ID would have got 404.

**Fix.** A listing tries that for 1 s, and then lists the collection anyway. The catalog's command remains the linearization point, so the listing agrees with the count
and with the 409 of another creation. In return, a request by collection ID gets 404 only after the catalog has confirmed the absence, and otherwise 503.
A lookup of the unfinished collection still gets 503. In the script, 8 of 16 listings failed before the fix, and none after it.

Omitting the collection was rejected: counts, offsets and name conflicts would then all depend on the data shards.

**Tests.** `gateway` `TestListedCollectionWithUnfinishedCreationIsNeverReportedMissing` and `catalog` `TestListingWaitsOnceForDataShardsThatCannotCommit` fail without the fix.

**Cost.** A 404 for a collection ID takes one more read, and becomes 503 while the tenant's catalog has no leader. Requests for existing collections are unchanged.
During a rolling upgrade, a query node of an earlier release answers 404 for such a listed ID until the creation is finished.

## What remains

A deletion whose disks become full between its lock and its last step still stops the listings. `interrupted_deletion_stops_listings.py` showed that in 4 of 4 runs.
A deletion that starts on full disks takes no lock, and is harmless. The catalog has dropped the collection's metadata, so it cannot list it.
Omitting it would contradict reads by ID, which ignore locks and still return its records.

Two ways to omit it were considered, and not built. If reads refused every locked collection, a live one whose deletion had failed would be unreadable on full disks, and each deletion would delay reads.
If they refused only an expired lock, an election would undo that, because it loses the shard time since the last entry. A read would have to ask the catalog whenever it meets a lock.

A third way, also only considered, lists the collection while its data shard still has it. Only a deletion to the recycle bin keeps the metadata for that. The page would have to merge bin entries into its order and offsets,
after a read of each one's data shard, and start again whenever one of those deletions had finished.

An interrupted fork or undelete also stops the listings of its database, and an interrupted deletion of a database those of the tenant's databases. `TestKnownIssueInterruptedForkOrDatabaseDeletionStopsListings` shows it.
No fix was tried for those. A listed fork would need the dimension of its source.

## A failed attempt: fences of reads

In `a662e63f`, a listing tried to execute a collection's deletion for 1 s. It then fenced the collection's reads in the memory of its shard's leader, which needs no commit, and omitted it. The script passed in three of three runs.
A new leader, or a slot's new owner, cannot know earlier fences. So it refused the reads of a collection whose lock it had inherited, until the catalog had said whether that still existed.

**The regression,** found by an independent test of that fix, by a model. One of two cells was killed during deletions, and the nodes of the other were restarted one at a time.
In two runs, 15 of 16 and 3 of 8 readable collections then got 503 until their catalog returned, against 0 of 15 before the fix. Seven of them were live, because their deletions had never been committed.
The code had two more cases, which were not run: a stalled slot move refused the confirmation of an inherited lock, and one unconfirmed lock failed a whole batch of descriptions.

**Why it was reverted.** Refused reads of a live collection are worse than refused listings, and no small change avoids them. Without the catalog, a new leader cannot tell a fenced lock from that of a failed deletion.
If it serves both, a read finds a collection that a listing has omitted. A stored fence would tell them apart, but needs the commit that full disks prevent.
`TestCollectionWithAFailedDeletionStaysReadableWithoutItsCatalog` fails with the fences.
