# What the correctness fixes cost together

`e462288` and `4a3f15d` ran alternately, three times each, on an idle machine with 32 AMD EPYC cores:

```sh
logvec bench agents --scale 0.004 --rate 0.08 --duration 20s --warmup 5s
```

That is 1.07 million records, and 4,000 queries and 4,000 writes per second. No request failed. Each audit of 1.28 million keys found no wrong answer, and the lowest recall was 0.988.

| | `e462288` | `4a3f15d` |
|---|---|---|
| Query p50, ms | 2.4, 2.0, 2.0 | 2.3, 2.0, 2.1 |
| Query p99, ms | 9.6, 6.3, 6.4 | 7.6, 6.2, 7.4 |
| Query of a large collection, p50, ms | 3.2, 2.7, 2.9 | 3.5, 3.1, 3.1 |
| Write p50, ms | 2.9, 2.4, 2.5 | 3.0, 2.7, 2.7 |
| Write p99, ms | 9.2, 6.5, 7.4 | 8.3, 7.1, 7.6 |
| Queries per second and server core | 593, 689, 682 | 616, 658, 657 |
| Collections created per second | 5,826, 7,730, 7,693 | 5,131, 5,383, 5,458 |
| Records loaded per second | 108,000, 224,000, 215,000 | 225,000, 229,000, 219,000 |

In the medians, a core serves 4% fewer queries, and creations are 30% slower. Each creation now reads its quota from the system shard.

This workload has uniform vectors, and no collection with many concurrent writers. The files of A1, A2 and A21 have the larger costs of those cases.

A `$not_contains` scan of 1.1 million rows took 1.7 to 2.4 s instead of 0.9 s, in three alternating runs on shared cores. The verification of each access (A21) is the likely cause, but was not profiled.

## The later fixes

The same command compared `4c73e20` with `bb31620`, again alternately. No request failed, no audit found a wrong answer, and the lowest recall was 0.990.

| | `4c73e20` | `bb31620` |
|---|---|---|
| Query p99, ms | 7.9, 10.0, 8.6 | 9.2, 7.3, 6.8 |
| Query of a large collection, p99, ms | 9.3, 9.1, 8.8 | 8.2, 44.8, 7.7 |
| Write p99, ms | 9.5, 105.5, 98.3 | 88.6, 7.4, 7.6 |
| Queries per second and server core | 626, 674, 664 | 671, 649, 645 |
| Collections created per second | 4,565, 5,482, 5,278 | 5,421, 5,464, 4,936 |
| Records loaded per second | 123,000, 226,000, 211,000 | 240,000, 218,000, 201,000 |

The medians of the rates lie within the earlier commit's range. The outliers of both commits were not examined. A36's file has the cost for concurrent reads of one large segment.

## All fixes

The same command compared `e462288` with `a27f06b`, on a host with some contention. No request failed, and no audit found a wrong answer. The lowest recall was 0.989 before, and 0.999 after.

| | `e462288` | `a27f06b` |
|---|---|---|
| Query p99, ms | 12.5, 11.4, 8.1 | 12.7, 7.1, 10.6 |
| Query of a large collection, p50, ms | 3.3, 3.2, 3.2 | 4.6, 4.0, 4.7 |
| Write p50, ms | 3.0, 2.9, 2.9 | 4.3, 3.0, 4.0 |
| Write p99, ms | 15.6, 67.1, 8.4 | 125.4, 8.3, 94.7 |
| Queries per second and server core | 607, 644, 628 | 604, 611, 591 |
| Collections created per second | 5,963, 6,984, 7,066 | 4,923, 5,087, 4,678 |
