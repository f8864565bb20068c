# F16: a conflicting delete with a limit blocked writes for a whole scan

**Found by** an independent test of the read path (`delete_with_limit_blocks_writes.py`).

**Symptom.** Unrelated writes waited for as long as the delete's filter took.

**Cause.** If a selected record stopped matching, the delete scanned the collection for another one while it held the reservation, and then doubled the reservation.

**Fix.** A scan that takes over 20 ms ends the reservation. It reads 256 spare matches, and twice as many each time, so that the next reservation evaluates only changed records.

**Test.** `TestScanForFurtherMatchesBlocksNoWrite`.

**Cost.** One more log entry for such a scan.

**A regression.** An independent test of this fix showed that encoding 900,000 IDs also took 20 ms, so such a delete lost every reservation and got 503 (`large_delete_starves_beside_writes.py`,
now in `test/reproductions`). The timer now covers only the scan.

**Logged filters.** In `logged_filter_blocks_writes.py`, from the same test, writes waited for the count of 70,000 matches. After its first conflict, such a delete
now lists its matches before it reserves, and corrects their count from the changed records. That costs the memory of the IDs.
Test: `TestCountOfALoggedFilterBlocksNoWrite`.

## A million matches

With a million matches, other writes still waited 0.8 to 1.4 s in four of six runs, and the delete got 429 in the other two. Timing each read
of 1,100,000 matches, whose count takes 0.5 s, showed where the deadline went:

| Cause | Fix | Test |
|---|---|---|
| The first read, of 65,537 IDs, took 1.9 to 6 s, because the coordinator of the partitions located the page's end with one count per probe | Each node sends its first IDs: 0.7 to 1.6 s | `TestLimitedListOfMatchesScansPartitionsOnce` |
| The list of all matches was repeated, because its first run only measured the result for a memory reservation | The delete reserves its estimate first | `TestResultOfExpectedSizeIsReservedBeforeItsOnlyRead` |
| No list above 1,048,576 matches, however short the IDs | The bound is 256 MiB of memory | `TestLargeDeleteSucceedsBesideWrites` |
| A list could use the whole deadline, or repeat a first read that was complete or too large | It leaves time for a count, and repeats neither | The same, for the deadline |
| The delete counted although a write had already invalidated the count, so it needed time for three scans | When time is short, it checks the head offset and skips that count | The same |

In 18 runs on three shared cores, every delete succeeded. In all 13 that were traced, the reservation read only the changed record. The longest upsert took at most 0.14 s in 12 runs, and
0.24 to 0.51 s in six; at `4c73e20` it took 0.60 to 0.65 s in three. In the two slow runs whose waits were located, they fell within the list, before the reservation. Their cause was not found.

**Cost.** A filtered read of at most 65,537 IDs from partitions receives that many from each node.

**What remains.** Above the memory bound, about 3 million UUIDs, or without time for the list, the delete counts under the reservation. Correcting a count without
the IDs needs the earlier version of each changed record. A view keeps those only briefly, and no RPC reads a whole collection at an earlier offset.

In nine traced runs of `logged_filter_blocks_writes.py` on an overloaded machine, the one failure was that case: 7 s remained, and the estimates left no time for the list.
Ending the reservation after 20 ms of such a count was tried. Each write then invalidates the count, and two cases of `TestLargeDeleteSucceedsBesideWrites` reached their deadline.
Appending the filter without a condition would block nothing, but report a wrong count.

## Beside a bulk load

**Found by** an independent test of histories (`delete_by_filter_in_bulk_load_blocks_writes.py`).

**Symptom.** Beside 30,000 records per second, a delete of 10 records with a scan of seconds blocked writes for 2 s, or got 429.

**Cause.** It read the concurrent writes only after its scan, under the reservation, and at most 64 MiB of them, vectors included. Beyond that it scanned again, twice.

**Fix.** While a node has deletes in a collection, it reads the IDs of that collection's writes every 100 ms. After its scan, a delete evaluates those records without a reservation,
and repeats that while their number halves. The reservation covers only the rest. The feed is a cache of the same log reads, and the condition of the append is unchanged.

**Result.** In three runs, 8 of 9 deletes succeeded, and no write took over 0.2 s beside them. The other used 9 s of CPU time in one read, and got 429. Before, all 4 deletes beside the full load got 429 or blocked writes for 2 s.

**Tests.** `TestDeleteDuringABulkLoadScansOnceAndBlocksNoWrite` fails without the fix. `TestCollectedChangesIncludeTheGapsOfTheFeed` covers the merge.

**Cost.** Such a node receives the collection's log once more, also if the delete then matches nothing.

**What remains.** A delete still scans again beside another delete that logs its filter, or if a large write is flushed before the feed has read it.

## Patterns

**Cause.** A group shared its lookup of the changed records only among simple filters, and only those got conflict keys. So each of 128 deletes by `$regex` looked up every ID of a bulk load.

**Fix.** A filter of up to 4 KiB that implies an equality gets conflict keys, whatever else it has. Otherwise the shared lookup uses a simple filter that it implies: the case-sensitive
literals of its patterns, and the conjuncts that fit into 16 terms. Each delete then evaluates its own filter on those candidates.

| The patterns of `logged_filter_blocks_writes.py`, three alternated runs on 8 dedicated cores | Deletes and upserts with 200 | With 429 or 503 | Longest upsert, s |
|---|---|---|---|
| Before | 4,196, 4,556, 4,323 | 60, 23, 65 | 0.18, 0.26, 0.15 |
| After | 5,010, 5,639, 5,360 | 0, 0, 0 | 0.89, 0.55, 0.64 |

**Cost.** Writes wait longer, because these deletes now leave the changes to their group, as simple ones do. A pattern of over 128 instructions does not.

**Rejected.** A disjunction of the patterns themselves would reserve 2 MiB for each. Appending the filter without a condition, and counting its matches afterwards with a read token,
would block no write. But the token can expire after the delete is applied, and an idempotency key must store the count in the same entry.

**Tests.** `TestDeletesByPatternsWithLiteralsShareOneLookup`, `TestEqualityBesideAPatternGivesConflictKeys` and `TestRelaxedFilterMatchesASuperset`.

**What remains.** Patterns without such a literal, which the script now uses, and the other cases above.
