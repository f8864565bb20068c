# F16: a conflicting delete with a limit blocked writes for a whole scan

**Found by** an independent test of the read path (`delete_with_limit_blocks_writes.py`).

**Symptom.** Unrelated writes waited for as long as the delete's filter took.

**Cause.** If a selected record stopped matching, the delete scanned the collection for another one while it held the reservation, and then doubled the reservation.

**Fix.** A scan that takes over 20 ms ends the reservation. It reads 256 spare matches, and twice as many each time, so that the next reservation evaluates only changed records.

**Test.** `TestScanForFurtherMatchesBlocksNoWrite`.

**Not covered.** A delete that logs its filter, above 65,536 matches, still counts them under the reservation. So does one whose concurrent writes the log no longer serves.

**Cost.** One more log entry for such a scan.

**A regression.** An independent test of this fix showed that encoding 900,000 IDs also took 20 ms, so such a delete lost every reservation and got 503 (`large_delete_starves_beside_writes.py`,
now in `test/reproductions`). The timer now covers only the scan.

**Logged filters.** In `logged_filter_blocks_writes.py`, from the same test, writes waited for the count of 70,000 matches. After its first conflict, such a delete
now lists its matches before it reserves, and corrects their count from the changed records. That costs the memory of the IDs. It still counts under the
reservation above 1,048,576 matches or 256 MiB of IDs, or if its deadline leaves no time for two scans. Test: `TestCountOfALoggedFilterBlocksNoWrite`.

**Still open.** With a million matches beside other writes, those waited 0.8 to 1.4 s in four of six runs, and the delete got 429 in the other two. With 500,000 they waited in one of two.
