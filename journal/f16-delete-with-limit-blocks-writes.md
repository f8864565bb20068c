# F16: a conflicting delete with a limit blocked writes for a whole scan

**Found by** an independent test of the read path (`delete_with_limit_blocks_writes.py`).

**Symptom.** Unrelated writes waited for as long as the delete's filter took.

**Cause.** If a selected record stopped matching, the delete scanned the collection for another one while it held the reservation, and then doubled the reservation.

**Fix.** A scan that takes over 20 ms ends the reservation. It reads 256 spare matches, and twice as many each time, so that the next reservation evaluates only changed records.

**Test.** `TestScanForFurtherMatchesBlocksNoWrite`.

**Not covered.** A delete whose concurrent writes the log no longer serves still scans under the reservation.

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
