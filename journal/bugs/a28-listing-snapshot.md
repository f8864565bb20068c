# A28: a large listing starved, or showed a state that never existed

**Found by** independent tests of the clients and of unconfirmed leads (`renames_starve_collection_listing.py`, `large_listing_is_no_snapshot.py`).

**Symptom.** Beside 50 renames per second, 0 of 3 listings of 10,000 collections ended. Beside creations and deletions, 56 of 1,000 listings had neither of two
collections, one of which existed at every instant.

**Cause.** A listing above 256 KiB was read in pages, to keep a shard's other reads from waiting. It started again after every rename, and after no other change.

**Fix.** Every change of a database's collections, or of a tenant's databases, changes a version that only reads see. A listing whose pages differ in it starts again with
pages four times as large. The fifth attempt is one page of 48 MiB, the limit of a listing, so it always ends. The listing of databases had the same mistake.
The version is a new field, because a query node of `e462288` would start again without end if the old one changed so often.

Keeping a snapshot on the leader was rejected: it needs memory per abandoned listing, and ends with a leader change.

**Tests.** `TestListingEndsBesideARenameAfterEveryPage`, `TestListingOfSeveralPagesIsOneState`, `TestDatabaseListingOfSeveralPagesIsOneState`.

**Cost.** Beside changes, a listing reads its first pages several times, and its last read occupies the shard for as long as in `49a45f1`. Not measured.
