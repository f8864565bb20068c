# J16: a feed page reported a live record as deleted

**Found by** an independent review of the documents' admissions, by a model.

**Symptom.** A record was deleted and added again, with more than a page of writes in between. The page named it in `deleted_ids`, so a copy lacked it until a later page.

**Cause.** Only later changes within the page superseded a deletion.

**Fix.** A page that is not the last looks up its deleted IDs, and omits the live ones. Their writes follow the page, so a later page has the record or its next deletion. A later snapshot is therefore sufficient,
and the lookup is an ordinary `get`, which older nodes answer too.

**Test.** The consumer of `TestFeedCopyEqualsTheCollectionAfterEachLastPage` now refuses such a page.

**Cost.** One more read for a page with deletions and `has_more`.
