# B8: an unreadable cache page ended a node, closed a view or blocked loads

**Found by** independent tests of the read path and of unconfirmed leads.

| Script | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| `unreadable_cache_file_crashes_query_node.py` | The process ended with a fatal fault | `SkipOffsets` can rewrite a memtable whose values alias the file, and recovered no page fault | It recovers like every other change of a table | `TestUnreadablePageInASkipIsAnError` |
| `unreadable_cache_file_closes_view_permanently.py` | 84 of 84 reads got 503 | Only the caller that saw the fault discarded the view. A pushed fold or a canceled caller dropped the error | Any caller that finds the view's own table closed discards the view | `TestViewWithAClosedTableIsLoadedAgain` |
| `unreadable_cache_page_leaks_copy_slot.py` | Later loads never ended | The fault skipped the release of a copy slot, its budget and its mapping | They are deferred | `TestUnreadablePageReleasesTheCopySlotAndTheBudget` |

**Cost.** None.
