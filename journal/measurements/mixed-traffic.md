# Mixed traffic on partitioned collections

`logvec bench mixed` has filters, documents of several KB, overwrites and deletes. This compares `52382ff` with `c3dac70`, which has the [verifying reader](../decisions/verified-reads.md) among other changes.

```sh
taskset -c 3-6 logvec bench mixed --server-binary BINARY --scale 0.003 --rate 0.6 --duration 15s --audit-share 0.01 \
  --log-flag=--flush-age=20s --log-flag=--deletion-delay=2s --log-flag=--partition-rows=160000 --log-flag=--wal-bytes=512MiB --query-flag=--query-cache-bytes=2GiB
```

That is 300,000 rows, 600 queries/s and 600 writes/s. All nodes and the generator shared four cores with other work (load average 47 to 107 on 32 cores), so only the comparison is meaningful.
The versions alternated, three times each.

| | `52382ff` | `c3dac70` |
|---|---|---|
| Failed queries of about 8,950 | 4,671; 3,216; 5,501 | 0; 0; 0 |
| Query p50, ms | Failed; 7,635; failed | 90; 85; 31 |
| Query p99, ms | Failed | 1,114; 1,131; 713 |
| Write p99, ms | 1,663; 1,761; 1,073 | 235; 255; 270 |
| Query nodes' CPU per answered query, with the writes, ms | 5.8; 4.7; 6.1 | 2.2; 2.3; 2.4 |

Every run had a recall of 1.000 and no wrong answer. A p99 of 50 ms is not shown. `tools/large/mixed.sh` runs the size at which the regression was found,
3.6 million rows at 1,300 queries/s; see below.

With 60,000 rows, `--distribution planted` and `embeddings` (a file of 20,000 rows) had a recall of 1.000, filtered and not, in one run each.

## The buffer of pushed batches

A profile of `e462288` had 11% in `push.Buffer.findBatch`. With 1,500 writes/s on one collection, on overloaded nodes, it had 1.4%, and `AddMessage` 3.1%.

The buffer dropped the *newest* batches once a collection had 4,096 entries. By the code, a view then waits 150 ms for a batch that never arrives, and searches all entries after
each message meanwhile. The buffer now evicts the oldest entry, as it does at its limit of bytes. `TestEntryLimitKeepsTheNewestBatches` shows the drop; the effect on latency was not measured.

## 3.6 million rows

`tools/large/mixed.sh` on an idle VM with 32 vCPUs and AVX2 only. All nodes and the object store shared one disk, with 37 GB. The runs did not alternate, and their warm-ups differ.

| Version | Run | Failed queries | Query p50; p99 ms | Write p99 ms | Query cores |
|---|---|---|---|---|---|
| `d32bbc6` | 20 s, 10 s after the load | 38% | 1,229; failed | 516 | 17.8 |
| | 20 s, 15 s after a restart | 47% | 3,981; failed | 226 | 14.2 |
| [Disk tier](../decisions/disk-tier.md) with all margins at 3.5, and an indexed `push.Buffer` | 30 s, 10 s after the load | 36%, none after 15 s | 41; failed | 242 | 11.7 |
| | 20 s, 25 s after a restart | 1.0% | 15; 477 | 1,180 | 15.2 |
| With the narrower margins and resident records | 30 s, 45 s after the load | 2.3% | 14; failed | 1,983 | 15.0 |

In `d32bbc6`, 4-bit codes took 35% of the CPU time, and `findBatch` 9.5%. Single intervals of 5 s now have a p99 of 26 to 27 ms. The others coincide with writes that wait for up to seconds, presumably for the shared disk
while the caches fill. That was not tested on separate disks. **A p99 of 50 ms over a whole run is not shown.**
