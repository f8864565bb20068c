# The tail of cold queries

## Problem

At full size `wake` refused 9% of its queries, and the others had a p99 of 3.5 s. During `agents`, the few queries that read the
object store had a p99 of 1.2 s. The [load limiter](../measurements/full-load.md#cold-bursts) was suspected.

## Method

Separate machines ran an eighth of the full rate: 3 servers of 8 cores and 6 stand-in stores of one core, with `--get-rate 916`.
Each run restarted the servers with empty disk caches. A temporary patch logged the phases of every GET, load and barrier.

```sh
logvec bench wake --route --scale 0.03 --large-scale 0 --rate 0.125 --wake-factor 4.17 --warmup 25s --duration 10s
```

That is 1,250 cold queries per second. At 130 KB each, the floor is 54 MB/s into each server and 27 MB/s out of each store.

## Causes

1. **Single stores saturated, and hedges doubled their load.** In the first run no load waited more than 3 ms for the limiter. The GETs of three stores had a p99
   of 82 to 142 ms, and those of the worst 2.0 to 2.8 s. That one had no idle time, and delivered 35 MB/s at the peak of its queue against 63 afterwards. About
   a quarter of all GETs were canceled, and each of those closed a connection. A read that is still pending after twice the hedge delay now suspends
   hedges for 2 s. A budget of hedges per request was not built: with 50 stores, 3% of all requests would still double the load of one.
2. **A cold query wrote its range to the disk cache before it answered,** and in a full cache also erased what that evicted. With a full cache of 4 GiB under `agents`, loads took up to
   766 ms in an interval whose slowest GET took 117. A query now waits at most 2 ms for the write. With a full cache of 2 GiB under `wake`, the slowest load then took 330 ms, and the slowest GET 320.
   This may explain the 1.2 s, which did not recur.
3. **The workload and the stand-in added to the first cause.** `wake` queried collections in the order of their load, and so a few packs at a time. It now uses a permutation.
   The stand-in read its disk after the modelled latency, also for a canceled request. The fill yielded to loads for only 1 s, and now does for 15 s. None of these was timed alone.

## Runs

Each row is one run. Where marked, the planner had moved the load off a slow machine, so two servers had 1.5 times the full size's rate.
A dash is a p99 that refusals set.

| Servers and stores | Order | Serving | Refused | Cold p50; p99, ms | Warm p99, ms |
|---|---|---|---|---|---|
| Before, measured for 15 s | Load | 3 | 0 | 63; 1,425 and 1,548 by generator | 48 and 64 |
| Before, `--no-fill`, 15 s | Load | Not examined | 4% | 84 and 97; - | 70 and 76 |
| Before | Permuted | Not examined | 34% | 1,401; - | 79 |
| Before, cache of 2 GiB; a store was lost soon afterwards | Permuted | Not examined | 7% | 643; - | 90 |
| Fixes 1 and 3, still overloaded by the restart | Load | 2 | 1% | 200; - | 285 |
| Fixes 1 and 3 | Permuted | 2 | 0 | 61; **227** | 95 |
| All fixes, cache of 2 GiB | Permuted | 2 | 0 | 66; **234** | 142 |

The warm p99 misses its 50 ms. Those two servers received 140 to 200 MB/s, far above the rate from which their [tunnels queue](../measurements/cells-on-separate-machines.md#wrong-guesses).
Two more runs are void because they overlapped a restart, and two, one of them with five times the burst, because a store's machine was lost.

## A new bucket

With `--prefix-depth 0 --get-rate 115`, an eighth of 5,500 GETs per second in all, 52% of the cold queries got 429, and 10 of 12,537 got 503. The others had a p99 of 6.9 s,
because a throttled GET is retried with backoff. A tenth of the other queries got 429 too. A cold collection needs at least one GET, so at most 55% of this burst
can be answered until S3 has partitioned the bucket. Reading a pack's neighbors would help only a burst in load order, and was not built.

## The cache and the log on one disk

A WAL that exceeded its budget once filled a disk on which the cache held 15 GiB. The cache now reads the free space every second, and lowers its capacity to leave 2 GiB.
The fill uses the lowered capacity, so it does not fetch what was just evicted.
