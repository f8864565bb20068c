# E11: one cell's outage failed the listings of other cells

**Found by** an independent test of the clients (`cell_outage_blocks_listings_of_other_cells.py`).

**Symptom.** Eight listings that waited for a failed cell gave 429 to the listings of all other tenants.

**Cause.** A node had eight slots for large catalog requests. A request held its slot while it waited for its catalog's leader, or for a
data shard that had to execute a deletion.

**Fix.** Each catalog shard has its own slots, and a request releases them before it executes deletions.

**Tests.** Both cases of `TestListingsThatWaitForAShardDoNotBlockOtherTenants` fail without the fix.

**Cost.** Tenants of different shards can together run more large requests on a node. The limit of one tenant, the limit toward one shard
and the memory budget are unchanged.

**Rejected.** A small read before taking a slot would not help: requests that are in flight when the cell fails would still hold every slot.

**Follow-up.** In an independent test of the fix, 2,000 listings of a failed cell each reserved 768 KiB before they waited for a slot, and so
exhausted the node's request memory (`cell_outage_listings_exhaust_request_memory.py`). A large read that would queue now first needs a small
reply from its shard, and reserves nothing until then. That costs one small read per queued page. Reserving after the slot was rejected, because
slots would then wait for the memory of listings that wait for slots. `TestListingsThatWaitForAFailedShardReserveBoundedMemory` fails without this.
