# Concurrent deletes by filter failed beside a bulk load, and exceeded the memory budget

**Found by** an independent test of recent fixes (`concurrent_deletes_exceed_memory_budget.py`, `concurrent_deletes_fail_beside_bulk_load.py`, `concurrent_deletes_fail_beside_paced_load.py`,
`change_feed_slows_cheap_deletes.py`).

**Symptom.** Beside 30,000 records per second, a fifth of the deletes of 64 clients failed, and writes waited for 5 s. With 1,000 clients, the node took 4.7 GiB, and another tenant got 504.

**Cause.** Every delete copied and looked up every ID that the load had written since its first read, without a reservation of memory. That work delayed the deletes, which then had more IDs to look up.

**Fix.**

- A group looks up the changed IDs once, with the disjunction of its simple filters. Each member then evaluates only the records that matched.
  A record that no later operation names is the same in both reads, so the first omits no match.
- At most four deletes per collection and node evaluate the change feed at once. Further ones wait, or leave the changes to their group if their filter is simple.
- The concurrent reads of a group have at most 32 MiB of changed IDs, or one list.

**Result.** In one run each on a shared machine, the peak was 486 MiB instead of 4,732, and 3,916 of 3,916 deletes succeeded instead of 492 of 618.

**Tests.** `TestGroupBoundsItsLookupsOfChangedRecords` fails without the first rule or the third, and `TestFewDeletesEvaluateTheFeedAtOnce` without the second.

**Cost.** A group makes one more read if that saves at least 4,096 lookups.

**Tried.** If deletes by a slow `$regex` also skipped the feed, they evaluated its changes under the reservation. They now wait.

**What remains.** Filters with a regular expression, over 16 terms or over 4 KiB are not combined, and a disjunction saves nothing if one member matches most of the load.
With `$regex` in the second script, half of the deletes still fail and writes wait for 5 s; at `916ecbd`, nine tenths failed (one run each).
The third script still fails in some runs ([B61](b61-deletes-beside-paced-load.md)).
