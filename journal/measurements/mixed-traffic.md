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
3.6 million rows at 1,300 queries/s; that size has not been measured again.

With 60,000 rows, `--distribution planted` and `embeddings` (a file of 20,000 rows) had a recall of 1.000, filtered and not, in one run each.

## The buffer of pushed batches

A profile of `e462288` had 11% in `push.Buffer.findBatch`. With 1,500 writes/s on one collection, on overloaded nodes, it had 1.4%, and `AddMessage` 3.1%.

The buffer dropped the *newest* batches once a collection had 4,096 entries. By the code, a view then waits 150 ms for a batch that never arrives, and searches all entries after
each message meanwhile. The buffer now evicts the oldest entry, as it does at its limit of bytes. `TestEntryLimitKeepsTheNewestBatches` shows the drop; the effect on latency was not measured.
