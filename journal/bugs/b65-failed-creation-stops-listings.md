# B65: a failed creation stopped the listings of its database while disks were full

It is fixed for creations and for deletions of collections, and open for forks, undeletes and deletions of databases.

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

## Deletions

A deletion whose disks became full between its lock and its last step also stopped the listings. `interrupted_deletion_stops_listings.py` showed that in 4 of 4 runs.
A deletion that starts on full disks takes no lock, and is harmless. The catalog has dropped the collection's metadata, so it cannot list it.
Omitting it would contradict reads by ID, which ignore locks and still return its records.

Two ways to omit it were rejected. If reads refused every locked collection, a live one whose deletion had failed would be unreadable on full disks, and each deletion would delay reads.
If they refused only an expired lock, an election would undo that, because it loses the shard time since the last entry. A read would have to ask the catalog whenever it meets a lock.

A third way, also only considered, lists the collection while its data shard still has it. Only a deletion to the recycle bin keeps the metadata for that. The page would have to merge bin entries into its order and offsets,
after a read of each one's data shard, and start again whenever one of those deletions had finished.

**Fix.** A listing or a count tries to execute the deletion for 1 s. It then fences the collection's reads in the memory of its shard's leader, which needs no commit, and omits it.
A new leader, or a slot's new owner, cannot know earlier fences. So it delays the reads of a collection whose lock it has inherited until the catalog has said whether that still exists. No stored format changes.
The fence needs the cluster version `RecoveryEvidence`, because a leader of an earlier release would ignore it.

**Tests.** `TestListingOmitsACollectionWhoseDeletionItsShardCannotCommit` fails without the fix. `TestCollectionWithAnUncommittedDeletionStaysReadableOnFullDisks`, `TestLateConfirmationDoesNotEndAFence` and
`TestListingWaitsForADeletionWhileALeaderMayIgnoreFences` cover its limits. The script failed in its run without the fix, and in none of three with it.

**Cost.** If an election or a move interrupts a collection's deletion, its reads wait for up to 0.5 s, or get 503 while its catalog is unavailable.

## What remains

An interrupted fork or undelete still stops the listings of its database, and an interrupted deletion of a database those of the tenant's databases. `TestKnownIssueInterruptedForkOrDatabaseDeletionStopsListings` shows it.
No fix was tried. A listed fork would need the dimension of its source, and a database a fence in every slot.
