# J22: the listing of a large recycle bin showed no single state

**Found by** an independent test of the catalog, by a model.

**Symptom.** A bin that always had 10,000 or 10,001 entries was listed with 9,998 or 9,999 in 80 to 95% of the listings.

**Cause.** Above 256 KiB a listing has several pages. Those of a bin continued at a cursor, and lacked the restart of the other listings.

**Fix.** Each page has a version of the tenant's bins, which is not stored. After a change the listing starts again with larger pages, as the others do.

**Test:** `TestListingOfALargeBinShowsOneState`. **Cost.** A large bin that changes constantly is read up to five times, at last in one reply. A leader of `7af6b8b` reports no version.
