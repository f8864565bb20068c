# B57: a client that only deleted got 429 without waiting

**Found by** an independent test of histories (`deletes_are_refused_without_waiting.py`). `e462288` has it too.

**Symptom.** One client deleted 100,000 IDs per request. From 7 s after it first reached the backlog limit, it got 429 at once.

**Cause.** The wait of 7 s began when a collection was first blocked, and only an admitted write other than a delete ended that state.
A delete must not restart the wait of other writes, because it passes their limit. An idle period did not end the state either.

**Fix.** Deletes have their own wait, which any admitted append resets. Both waits start again once no append was blocked for 7 s. Only `Admit` changed.

**Tests.** `TestDeletesWaitAtEveryArrivalAtTheLimit` and `TestWaitAtALimitRestartsOnlyAfterAnIdlePeriod`.

**Cost.** While compaction is down, a client that pauses for 7 s between writes waits 7 s for each refusal.

**Follow-up.** An independent test of the fix showed that small deletes extended a large one's wait to its deadline (`large_delete_waits_until_deadline.py`).
Only an append of at least the blocked delete's size now resets it (`TestSmallDeletesDoNotExtendTheWaitOfALargeOne`).
