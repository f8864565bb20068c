# The latency of a partitioned query

The runs use 20 million uniform rows on 8 pool machines of 4 cores, with one write per query. They are single runs in the order given, on hosts whose speed
changed between them, so only large differences mean something. [sign-planes.md](../decisions/sign-planes.md) has the scan.

## What a filtered query waited for

600 filtered queries/s had a median of 31 ms, although a node needed under 1 ms for each. The first guess, reads from the object store, was wrong. An execution trace
showed that each call waited 5.6 ms on average for its partition to read the log, although the coordinator sends the new records with the calls.

- Calls are handled concurrently, so a snapshot could overtake its predecessor. Its partition then read the log, and the snapshots that arrived meanwhile did the same.
- A barrier with more than 128 KiB of records, 30 ms of this traffic, switched the sending off for a second.
- Every query of a barrier carried the same records.

A partition now waits up to 5 ms for records that the coordinator has sent, and a node gets each barrier's records once, which allows 512 KiB. The median fell to 19 ms, that wait to
under 0.1 ms, and the coordinator's output from 21 to 14 MB/s. Of the 19 ms, 7.6 are the barrier and the wait for the previous one, and 7.9 the slowest of eight calls.

Not built: a scan that starts before the barrier and is validated against its records. A quarter of the queries ask for a record that was just written, so the p99 would not change.

## Stragglers

The hosts differ by a third in speed, and lose up to a fifth of their time to the hypervisor. A call that takes twice as long as its round's median is now hedged to the standby.
The median needs no history, and follows both the query's cost and an overload of all nodes. Only lost hedges are budgeted, because one that wins cancels its call. 4 to 8% of the calls were hedged
with all nodes healthy. Its gain was not measured alone.

## Disk reads

These disks allow about 5,000 reads per second.

| Cause | Change |
|---|---|
| Each node reranks and returns its own best rows: by count 270 vectors and 80 rows on 16 nodes | The coordinator sends the largest last distance of 512 to 1,024 recent searches, which leaves 84 and 22 by count. 0.3% of the searches then took a second round |
| A recall sample read 400 MB, on all nodes at once after a pause | 25 MB |
| A compactor verified 43 bytes per row of the collection for each flush | It keeps segments open for 75 s instead of 15 |
| The compactor's open segments counted at full size, so its node stopped downloading once its cache was half full | They count at their stored size. The planner reserves that space |

Built and dropped: skipping a candidate within one deviation of that distance, instead of 2.2. It halves the reads by count, but by the same count loses 16% of a group of near-duplicates.

## Clustered rows on 16 cores

20 million clustered rows on four machines cost 0.7 ms per million rows, but 400 queries/s had a median of 41 ms. A tenant has two processor slots on four cores. Each search held one
for its probes, whose estimate was a third of their cost, and during its disk reads. With the probes on the workers and the slot freed, the median was 23 ms; that run also had fewer merges beside it.

Both runs refused about 800 queries during one flush. Goroutine dumps of a third showed about 190 concurrent requests of the compactor, one block for each overwritten row, and 187 searches that
waited for the workers. Those requests are now limited to 12 per core, and their files leave a nearly full cache. That change was not measured on these machines.

## Placement on small disks

By the planner, for 10 and 50 million rows at the measured 2.25 KB per row, with 22 GiB of disk cache per machine: 12 machines give 20 of the larger collection's 32 slices a standby,
and 15 or more give all.

## A failed run of `fleet`

`logvec bench fleet --large-scale 0.5` with `--partition-rows 100000` loaded 300 collections in about 11 minutes. The object store was sized by its disks, which was wrong: each of its 12 one-core
machines sent and received about 50 MB/s during the load, and several had no idle time. Uploads timed out from the second minute on, and 2,560 jobs failed in 13 minutes. At the end of the traffic 104 collections were
not split, and 165 were still on their cells. About 600 of 1,000 queries/s succeeded.

After three more minutes at 20 queries/s, the store still sent 600 MB/s and its disks were nearly full, so the run was ended. Not tried: a larger store, or a slower load. The repeated work of
failed jobs probably prolonged the overload, so a limit on jobs and moves that follows the store's latency is the next thing to try.
