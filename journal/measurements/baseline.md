# Baseline

Commit `2a12e69`, called `baseline` in this journal, is the first that runs the main job from start to finish. Later speed claims are
measured against it with the same command.

```sh
logvec bench --scale 0.01 --rate 0.05 --duration 5m --warmup 45s
```

The temporary cluster has 3 log nodes, 2 query nodes, 2 compactors and one object store with S3's latency, with
`--flush-age 20s --deletion-delay 20s`. The machine is a 32-vCPU AMD EPYC (Zen 5) VM. It was shared with builds and tests
(load average 30 to 90), which set the tail: p99 per 5 s interval was 4 to 6 ms in the quiet intervals and up to 153 ms in the busy ones.

| Request | Per second | p50 ms | p99 ms | p99.9 ms | Failed |
|---|---|---|---|---|---|
| Query | 2,477 | 1.6 | 33.8 | 66.0 | 0 |
| Query on the two large collections | 50 | 2.3 | 36.4 | 65.3 | 0 |
| Write (9,613 records/s) | 2,476 | 2.5 | 112.1 | 215.0 | 0 |

| Role | Cores | Peak memory of a node |
|---|---|---|
| Log | 2.39 | 651 MiB |
| Query | 1.83 | 7,805 MiB |
| Compactor | 0.13 | 619 MiB |
| Object store | 0.08 | 302 MiB |

That is 570 queries/s per used server core, or 1.75 ms of CPU for one query and one write. No answer was wrong, the audit
of 4.1 million keys from empty caches passed, and recall was at least 0.988 in every class. The WAL peaked at 1.81 GiB of
its 2 GiB budget, while 4.7 objects were written and 1.3 deleted per second.

First reading: at this rate almost nothing is batched (1.6 writes per Raft entry, 1.1 queries per barrier), so the cost is
wake-ups and system calls, not work on records.

## The same command on `01783e5`

| Machine | Query p50, p99 ms | Write p99 ms | Server cores |
|---|---|---|---|
| Otherwise idle | 2.6, 23.2 | 31.4 | 6.4 |
| 16 cores, shared with fault tests (load average up to 138), on `4da41f7` | 6.3, 131 | 129 | 4.2 |

At this low rate the later code shows no CPU gain, and its median is 1 ms higher, as [paced Raft batches](../decisions/raft-batching.md) predict. These runs did not alternate with the baseline's.

## Alternating with `599f10a`

```sh
CGO_ENABLED=0 go build -o logvec ./cmd/logvec
taskset -c 0-11 ./logvec bench --scale 0.002 --large-scale 0 --rate 0.16 --warmup 20s --duration 30s --audit-share 0.05
```

That is 7,916 queries/s and 30,600 records/s. The servers and the generator shared 12 cores of a 32-vCPU AMD EPYC VM without AVX-512
that ran nothing else. Each commit ran its own generator, which used 2.0 to 2.1 cores. These are all six runs, in order.

| Commit | Queries/s per used server core | Log, query cores | Query p50, p99, p99.9 ms | Write p50, p99 ms | Queries refused with 429 | Collections created per second |
|---|---|---|---|---|---|---|
| `baseline` | 954 | 3.52, 4.29 | 4.7, failed, failed | 5.8, 404 | 4,774 (2%) | 7,599 |
| `599f10a` | 1,662 | 1.55, 3.05 | 5.5, 14.5, 33 | 5.9, 14.5 | 0 | 4,846 |
| `baseline` | 984 | 3.57, 4.24 | 3.4, 246, 610 | 4.3, 162 | 0 | 9,376 |
| `599f10a` | 1,622 | 1.60, 3.11 | 5.6, 14.9, 38 | 5.9, 15.6 | 0 | 4,768 |
| `baseline` | 990 | 3.66, 4.12 | 2.6, 88, 283 | 3.5, 48 | 0 | 9,278 |
| `599f10a` | 1,725 | 1.49, 2.95 | 5.5, 13.4, 22 | 5.8, 13.8 | 0 | 4,788 |

The medians are 984 and 1,662: **1.69 times** the queries per core, with 57% less CPU on the log nodes and 28% less on the query nodes.
No answer was wrong, and recall was at least 0.988 in every run. The baseline used 10 of the 12 cores with its generator,
so part of its tail is probably CPU contention.

Three figures are worse:

- The median query takes 5.5 ms instead of 3.4, and the median write 5.9 instead of 4.3.
- The load phase creates half as many collections per second. It is a closed loop of 64 requests that lasts about a second, so it measures
  latency. Paced batches are the probable cause of both; this was not tested with a smaller `--batch-interval`.
- A query node's peak memory is 3.6 to 3.7 GiB instead of 2.8 to 3.4.

[hot-path.md](../decisions/hot-path.md) has the profile and the earlier comparisons.
