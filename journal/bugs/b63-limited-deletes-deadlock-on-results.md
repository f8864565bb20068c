# B63: deletes with `limit` deadlocked on their own results

**Found by** an independent test of recent fixes (`limited_deletes_fill_node_memory.py`).

**Symptom.** 200 clients deleted with `limit: 1` beside a load of 20,000 matching records per second. The node was idle with memory waiters for 13.5 of 20 s, and 399 of 531 deletes failed.

**Cause.** Each delete listed every changed match, discarded those after its `maxInsertionOffset`, and held the result's memory until its group ended. One group's results exceeded the tenant's share.

**Fix.** The invariant of `pendingDelete` is unchanged.

- A delete with a limit reads at most 256 more changed matches than it needs or already has. A full result lowers `maxInsertionOffset` to its last row, as a scan's does.
- After the group's shared lookup, a member looks up only the candidates at or before its `maxInsertionOffset`.
- A group starts no read after its deadline.

In one run on a shared machine, all 5,634 deletes then succeeded, and reservations peaked at 73 MiB instead of 585.

**Tests.** `TestDeleteWithLimitBoundsItsReadOfChangedMatches`, `TestGroupSkipsCandidatesAfterTheLastMatchOfAMember` and `TestGroupStartsNoReadAfterItsDeadline` each fail without one rule.
`TestDeleteWithLimitSelectsTheFirstMatchesAfterChanges` compares the selection with a model.

**Cost.** A delete whose list was truncated scans again if writes or earlier members remove its spare matches.

**Tried.** The first rule alone ended the deadlock, but 208 of 240 deletes failed, after up to 37 s. Every member still looked up every changed ID.

Larger limits had [a further cause](b63-unbounded-groups-of-deletes.md).
