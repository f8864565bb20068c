# B63: the results of one group of deletes had no bound

**Found by** an independent test of recent fixes (`limited_deletes_deadlock_on_memory.py`).

**Symptom.** 200 clients deleted with `limit: 100` beside a load. The node was idle with memory waiters for 16.5 of 20 s, and 398 of 725 deletes failed, most with "no reachable leader".

**Cause.** Members listed the same records, and held that memory until the whole group ended. The earliest deadline then failed every member.
Deletes with over 64 KiB of IDs joined no group, and competed for reservations until their deadline.

**Fix.**

- A batch closes at 4 MiB of matches. Its members complete and release their memory, and the others join the next batch. Only a delete above that size commits alone.
- Concurrent lookups have at most 8 MiB of IDs. With 32 MiB, `limit: 5000` still deadlocked.
- After a rejection, members with over 1 s more time try again. An unknown outcome is never retried.
- A group that has read until its deadline says so. The log's message for an expired wait no longer names only the backlog.

The script then had no error, nor had its variants with `limit: 5000`, without a limit, and with `$regex` (one run each, shared machine).

**Tests.** `TestMembersWithEqualMatchesCommitWhileTheShareIsFull` and `TestEarliestDeadlineFailsNoOtherMemberUnlessTheOutcomeIsUnknown` fail without their rules.
`TestConcurrentDeletesRemoveTheFirstMatchesAtTheirOffsets` and `TestTruncatedMatchesKeepTheirInvariant` compare deletes with a model, and found no wrong result.

**Cost.** Each batch needs its own reservation, which takes up to 3 s beside a paced load. Deletes of 64 KiB to 4 MiB now wait for the running group.
Fewer lookups run at once: with 64 clients that delete by patterns beside a load, two of three runs had failed deletes (at most 1%), against none of three before.

**What remains (F16).** Members with the same filter scan in series. Of 48 simultaneous deletes by `$contains` with `limit: 2000` on 600,000 records, 19 got 429.
Members with equal selectors could share one scan; that was not tried.
