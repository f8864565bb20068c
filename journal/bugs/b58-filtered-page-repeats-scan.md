# B58: a filtered page of a partitioned collection got 429

**Found by** the independent tests of histories and of clients (`filtered_page_repeats_full_scan.py`, `filtered_page_repeats_scan_until_deadline.py`). `e462288` has it too.

**Symptom.** All matches of a text filter took 1 to 2 s. A page with a `limit` or `offset` above 256 got 429 after 10 s.

**Cause.** `locatePage` searches for both ends of the page with counts, and each count evaluated the filter on every row.

**Fix.** If the page ends within 65,537 matches, one round reads the IDs up to its end, and a second reads the fields by ID, at the same log offset.
For a deeper page, or one without a limit, each count covers only the insertion offsets from the nearest known rank, and the filter skips the other rows.
Such a page costs at most four scans: the total, one per end, and the page itself.

**Tests.** `TestFilteredPageEvaluatesItsFilterOnce` and `TestTextFilterReadsOnlyTheRowsInItsInsertionRange`.

**Cost.** With a cheap filter, each node sends up to 65,537 IDs per page, instead of a few counts. Not measured.
