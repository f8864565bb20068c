# Baseline

Commit `2a12e69`, tagged `baseline`, is the first that runs the main job from start to finish. Later speed claims are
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

At this low rate the later code shows no CPU gain, and its median is 1 ms higher, as [paced Raft batches](raft-batching.md) predict. These runs did not alternate with the baseline's;
[hot-path.md](hot-path.md) has the comparison that did.
