# Large writes and decoded requests

All figures are single runs on 12 cores of a shared machine with a load average of 30 to 110.

## The advertised batch did not fit

Clients split writes at `max_batch_size`, 5,461 records, and Chroma's contract does not allow a lower value. A write was one
Raft entry of at most 40 MiB, so that batch got 413 above about 1,850 dimensions. 4,096 dimensions and 8 KiB of text take 128 MiB.

| Option | Verdict |
|---|---|
| Split the request in the gateway | It would no longer be atomic |
| Allow entries of 130 MiB | Built, and dropped before a commit: it only changes three constants. See below |
| Log chunks of 4 MiB, and let the last one append the batch | Chosen |

Heartbeats wait behind an entry on the same connection. The neighbour below writes one record at a time to 12 other collections.

| Write | One entry: time | Neighbour's worst | Chunks: time | Neighbour's worst |
|---|--:|--:|--:|--:|
| 37 MiB | 4.2 s | 2.3 s | 1.9 s | 0.19 s |
| 69 MiB | 2.9 s | 1.8 s | 3.4 s | 0.23 s |
| 95 MiB | 3.8 s | 1.8 s | 6.7 s | 0.5 s |
| 126 MiB | 8.5 s, and once 504 | 2.0 s | 8.7 s | 0.5 s |

The run with whole entries had elections in two shards, starting with the 37 MiB write, which the old limit already allowed. The run
with chunks had none, at three times the load average. With the WAL in memory, whole entries still stalled the neighbour for up to 4 s.

Chunks are opaque byte ranges, so readers still receive one batch, and the fold and the segments did not change. The tail
refers to the last chunk's entry, which keeps it in Raft order. A separate list retains the earlier chunks until the flush, or
for 20 s if the writer disappears. A lost reply to an earlier chunk is a rejection, because nothing will append the batch.

Sending chunks in parallel would save about 30 round trips, but would fill the queue that other tenants share.

To test the path under faults, `maxChunkBytes` was once set to 96, which makes nearly every write an upload. 150 simulation
seeds, 100 seeds of the compactor's model test and the restore tests passed.

## Decoded requests

The gateway reserved three times a body, but a body of short IDs decodes to 60 times its size. Reserving the worst case for
the whole request would admit few ordinary bulk writes. It is now reserved for the parse only, from a second budget, and the
actual excess is kept. Requests wait for the second budget while they hold the first, and never the reverse.

| 400 concurrent bodies: peak RSS of the query node | Before | After |
|---|--:|--:|
| `update` of 100,001 IDs, refused | 9,455 MiB | 583 MiB |
| `update` of 100,000 IDs | 6,854 MiB | 734 MiB |
| `get` of 100,000 IDs | 748 MiB | 490 MiB; 21 got 429 |

The parser's arenas also grew by `append`, and earlier records kept every outgrown array alive. They now continue in new chunks of up to 8 MiB.
