# B65: a failed creation stops the listings of its database while disks are full

It is open, and no fix has been tried.

**Found by** an independent test of histories (`failed_creation_stops_listings.py`).

**Symptom.** With two of four log disks full, a creation failed after the catalog had committed it. Every listing of that database then got 503 until there was space.

**Cause.** `describeCollections` completes unfinished creations, which writes to their data shards.

A fix must keep listings, counts and reads by ID consistent. A listed collection that its data shard lacks would give 404.
