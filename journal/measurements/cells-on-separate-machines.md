# Cells on separate machines

## Problem

`49a45f1` answered the full rate with a p99 of 1.8 s and 54 KB per step ([figures](separate-machines-baseline.md)). [Cells](../decisions/cells.md) and [routing](../decisions/routing.md) remove two of four
round trips. This entry has the runs that tested them. All are `agents` without the large collections, and each is a single run on virtual machines that lose 0 to 55% of their time to the
hypervisor. Several changes landed between runs, so no row is one change's own gain.

## Runs in order

| Run | Servers; steps/s | What was new | Query p50; p99 ms | KB per step | Cores | Finding |
|---|---|---|---|---|---|---|
| 1 | 6; 16,500 | Servers, routing, cached uploads | 23; 840 | 30.6 | 13.4 | One machine's links carried 53 MB/s in all. It shed its load, and its two neighbors saturated their link |
| 2 | 6; 12,400 | One cell of six | 14; 108 | 33.7 | 13.6 | Flushes left in bursts of 8 MiB, and standbys read the log over links |
| 3 | 6; 12,400 | CUBIC instead of BBR, 4 processors | 20; 264 | 33.5 | 12.8 | Inconclusive: two machines lost 20% of their time. Neither setting was kept |
| 4 | 24; 49,600 | Paced uploads, batches by round trip, moves between cells | 18; 73 | 31.2 | 48 | Ten shards moved at once. After that, 5 s intervals had 44 to 65 ms |
| 5 | The same cluster | | 19; 87 | 26.5 | 48 | 18 more moves. The hottest shard stalled for 1.7 s while its leader sent snapshots |
| 6 | 24; 49,600 | Cells of six, 4 processors, a tighter heap | 18; 240 | 31.5 | 47 | Half of the memory, but garbage collection took 9% of the CPU |
| 7 | 24; 33,200 | A kill, and a stall in another cell | 14; 77 | 30.4 | | Calm intervals had 35 ms. The planner moved shards out of the degraded cell, over its only link |
| 8 | 36; 49,600 | Moves only after 45 s of saturation | 14; 66 | 25.1 | 47 | Ten minutes. See below |

From run 4 on, most spikes coincided with something that the planner did. Every revision made it do less.

Run 8 showed two more faults:

- A machine that lost 45% of its time had shed its load and failed a trial. When a second machine of its cell became mildly slow, the planner gave the first its whole load back,
  cold. One generator's p99 was 150 to 900 ms for 70 s. A node that has relapsed now keeps its hold-down.
- A node that sheds its shards becomes their standby, so the routing table named it second. The generator's deliberately misrouted queries went there: about 300 per second to four such nodes,
  which is 0.6% of all queries. The table now lists slow nodes last. A real load balancer uses the second node only while the first is down, so this helps the benchmark more than it helps users.

Run 9 had those two fixes, and a batch interval of 4 ms instead of 8. Its p50 was 10 ms and its p99 35, on 52 cores ([figures](#run-9)). The hosts were also calmer:
run 8's last 90 s had about 35 ms too. So the three changes' shares are unknown, except that the interval probably accounts for the median and the five cores. The default is 4 ms again.

## Alternatives on six machines

6 cores each, 8,300 steps/s, 45 to 50 s on a fresh cluster, in this order, at `53ac311`. The second to fourth runs were consecutive and all bad, and a repeat of the second was good,
so the hosts were probably disturbed then. Trust the bytes, packets and cores, not those three tails.

| Layout | Query p50; p99 ms | Failed requests | KB per step | Packets per step | Cores |
|---|---|---|---|---|---|
| **Cells of three, one process, routed** | 12; 34 | 0 | 27.3 | 4.1 | 8.3 |
| Without routing | 24; 586 | 1,614 | 39.6 | 7.5 | 10.4 |
| `49a45f1`, three processes per machine | 33; 963 | 6,042 | 56.8 | 9.9 | 11.0 |
| Two processes per machine, routed | 26; 377 | 0 | 34.4 | 4.4 | 10.3 |
| One cell of six, routed | 15; 45 | 0 | 28.3 | 4.6 | 9.1 |
| Without routing, again | 15; 41 | 0 | 38.9 | 7.5 | 9.5 |

In an earlier pair that the driver cut short, one generator's 5 s intervals had a p99 of 34 to 45 ms without routing, and 65 to 230 ms on `49a45f1`.

Cells of three stay the default, because they batch more. Their weakness showed in run 8: a cell of three can relieve only one slow machine.
[Reads at any replica](../decisions/read-barrier-alternatives.md#reads-at-any-replica) lost too.

## Wrong guesses

- That 18 to 24 machines would do. A machine's tunnel is one thread, and its latency rises from 40 to 80 MB/s in all, whatever the number of peers. So the limit is bytes per machine, and larger cells do not raise it.
- That fewer processors would save scheduler time. Run 6 used as many cores as run 4.

## CPU

The runs fit 0.4 cores per server plus 0.65 to 0.8 ms per step. The profile is flat: system calls 18 to 26%, the scheduler 5 to 12%, `memmove` 5 to 8%, search 7%, folding 6%, JSON 3%.
The same step costs less on loopback. No single item can close the gap to 0.4 ms.

## Run 9

36 servers of 6 cores form 12 cells, with `--wal-bytes 6GiB --disk-cache-bytes 15GiB --deletion-delay 30s --backup-interval 0`. 34 object stores and 16 generators have their own
machines, and used 2 and 16 cores. The generators [route](../../docs/operations/routing.md) as HAProxy does. No machine was replaced.

```sh
logvec bench --route --scale 0.1 --large-scale 0 --rate 1 --duration 10m --warmup 80s --copies 16 --copy N --state FILE --endpoint ...
```

| Requests, 10 minutes | Per second | p50 ms | p99 ms | p99.9 ms | Failed |
|---|---|---|---|---|---|
| Queries | 49,547 | 10 | **35** | 76 | 0 |
| From the disk cache | 90 | 12 | 46 | 106 | |
| From the object store | 1.5 | 69 | 1,172 | 1,204 | |
| A collection's first query | 236 | 10 | 37 | 82 | |
| Writes, of 184,000 records/s | 49,542 | 11 | **35** | 73 | 0 |
| `get_or_create` | 789 | 11 | 38 | 76 | 0 |

Flushes, merges and deletions were running, and the WAL was flat on the two servers examined. The largest server had 11 GiB of anonymous memory at the end. The warm-up followed a restart of all servers,
and got 429s in its first 15 s. This is the second of two runs. The first, with `--batch-interval 8ms` and before [two fixes](cells-on-separate-machines.md#runs-in-order),
had a query p99 of 66 ms and refused 1,029 of 59 million requests, on 47 cores. Its hosts were also more disturbed.

| Per step | Floor | Measured |
|---|---|---|
| Round trips between machines, per request | 2 | 2 by design |
| Bytes that servers send: two followers, one flush, the answers | About 25 KB | 26.6 KB, in 4.5 packets |
| Bytes per link between two servers of a cell, each way | 10 MB/s at this rate | Not measured per link; a server sent 37 MB/s in all |
| Disk bytes: three WALs and one cache | About 28 KB | 31 KB |
| CPU | 0.2 ms | 1.04 ms, or 52 cores |

`go run ./tools/hostfloor` measures the machines without logvec. Before these runs it gave:

| p99 over the 36 servers | Best | Median | Worst |
|---|---|---|---|
| Round trip to two peers, sending 10 MB/s | 4 ms | 7 ms | 60 ms |
| Sending 40 MB/s | 6 ms | 8 ms | 458 ms |
| Disk sync at 100 MB/s | 3 ms | 9 ms | 780 ms |

During the second run the median server lost 4% of its time to the hypervisor, and the worst 41%.

### With faults

These short runs followed on the same cluster, at the same rate. A stalling server is stopped for half of the time, 30 ms at a time on average.

| Faults | Length | Query p50, p99, p99.9 ms | Write p99, p99.9 ms | Failed |
|---|---|---|---|---|
| One server killed after 30 s, and one in another cell stalling from 45 s on | 150 s | 10, **37**, 442 | 37, 684 | 117 writes whose connection broke, and one query with 429 |
| That server still down, and one in its own cell stalling | 22 s | 10, **154**, 328 | 174, 346 | None |

In the first run the slowest query took 1.6 s from memory, and 2.4 s from the object store. In the second, the cell had no healthy majority left to move load to.
An audit of 1.0 million sampled keys then passed. Recall@10 was 1.000 on small collections and 0.995 on medium ones.
