# The full data set on cells

## Problem

Cells had carried the full rate only with [a tenth of the collections, no large one, and 36 cell servers](cells-on-separate-machines.md#run-9). The goal allows 36 machines for cells and pool together.
The pool needs 12 for its disks, which leaves 24, each with 1.5 times the earlier traffic. The [figures](../../docs/operations/performance.md#separate-machines) miss the goal. This entry has the runs that preceded them,
and what failed. Each is a single run.

## Runs in order

| Run | Result | Consequence |
|---|---|---|
| A quarter of the data, rate and machines, at `49d61fa`, 240 s | Query p99 46 ms, writes 92, large queries 161. During the load one WAL grew to 9.2 GiB with a budget of 6, and filled its disk | The disk cache now leaves space free, and a follower at its budget gets fewer entries |
| The same at `e06ac96`, after a restart of all servers, 70 s | 77, 70 and 119 ms. The planner took all load from one healthy server of each cell for 16 minutes | Load returns after a minute |
| The full load at `0f56799`, with 1,024 writers | 3 million collections were created in 90 s. Then the writers accumulated on the cell of the largest collection. One server led 27 of its 30 shards and refused 814 writes/s, which had already been staged on the followers | The leader admits a write before it is staged, and job commits pass queued writes. Neither fix was run under this load |
| The rest of that load, with 224 writers | 18 minutes. The largest collection's shard changed its leader every 15 to 20 s, which aborted each snapshot. The waiting follower's WAL reached 16.9 GB | No voluntary transfer during a snapshot. Aborted snapshots can still exceed the WAL budget |
| The full rate directly afterwards, 60 s | p99 15 s. 92% of the large queries got 429 while pool servers with full disks downloaded segments. One server led all 30 shards of its cell | Restart with `3c9e826` |

## What set the tail

These causes are inferred from metrics and logs. None was confirmed by a run without it.

- **Moving load overloads its receiver.** When one server of three sheds its shards, the others carry 3,100 steps/s each over a single link, with cold views. In the first three minutes of the long run,
  warm-up included, the planner lowered the share of 10 of the 24 servers, and of two cells. Both surviving servers of the lost one's cell had a share of zero at once.
- **Replacing a lost server's replicas looks worse than the loss.** Both long overloads followed the end of a `--replacement-delay`. In the first, servers held 17 to 39 replicas instead of 30.
  The kill itself, in the run with faults, cost about 20 s of a query p99 between 0.8 and 2.1 s at one generator.
- **An overloaded cell does not refuse early enough.** A refusal took 9 s at the median, measured from the scheduled time.
- **Large queries alone use up the p99.** They are 2% of the queries, and their median was 46 to 52 ms. They wait for one or two barriers of 10 to 20 ms before the scan.
  Twelve pool disks hold a standby for only 20 of the largest collection's 32 slices.

Not tried: cells of six at this size, where one server's load adds 20% to the others instead of 50%; deferring replica replacement while a cell is busy; and scanning while the barrier is in flight.

## Mistakes in the method

- The generators of the run with faults were stopped while they measured recall, before they had written their reports. Recall at this size takes more than 30 s.
- `logvec bench --route` exits if no node answers at its start, which lost one run after a restart.
- `--load-concurrency` is per copy. 14 worked for 16 copies, and the default of 64 did not.
- The generators had 3 cores, and the copy with the hottest collections sends up to 1.6 times the mean. That probably spoiled the run at twice the rate.
- The comparison for that run, 24 servers at the full rate and `--scale 0.02`, ended after 65 s without a report or CPU figures. Its query p99 per 5 s was 30 to 156 ms.

## An unconfirmed report

In a separate experiment with 20 million rows, one audit reported one wrong answer. Later runs were writing to the same collection at that time, which makes an audit's expected data stale. That cause was not confirmed,
and the message was not kept. Three later audits without such writers passed: that of the clustered collection, all of a million keys in a partitioned collection under flushes, and the sample of the full data set.
