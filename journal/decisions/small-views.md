# The fold and the search of a small view

## Problem

In `peerbench mixed` the search took 12% of the servers' CPU, the fold 7% and garbage collection 4%. Views made 35% of all allocation,
because a memtable copied every live vector and code after each half of its rows had been overwritten.

## Roofline

A step of `BenchmarkMixedSteps` finds its table outside the CPU caches. It scans about 750 codes (297 KB), reranks about 14 vectors (22 KB), reads 10 results and writes 4 rows.
At an assumed 20 GB/s for one core that is 17 µs, plus about 5 µs for some 40 dependent cache misses.

## Changes

`go test ./internal/engine/table -run '^$' -bench MixedSteps -benchtime 600000x` on 3 cores of a quiet AMD EPYC with AVX2. Each pair of rows alternated three times.

| Code | Fold, µs | Search, µs | Allocated KB | Heap bytes per row |
|---|---|---|---|---|
| Before | 19.1, 17.1, 19.2 | 46.6, 43.2, 46.8 | 35 | 2,960 to 3,085 |
| Slots | 14.7, 13.8, 14.1 | 50.0, 47.2, 48.4 | 15 | 2,767 |
| Before, again | 20.7, 16.9, 19.7 | 49.7, 43.1, 48.5 | 35 | 2,957 to 3,097 |
| **Slots and the new scan** | 13.8, 13.2, 13.2 | 31.8, 30.5, 30.5 | 15 | 2,775 |

**Slots.** A row names the slot of its vector and code, and a new row takes the slot of a dead one. A rewrite copies only IDs, metadata and documents.
The writer frees slots only while no read holds a version, which one counter shows. A table that is never without readers copies as before.
The same commit allocates vectors in steps of a sixteenth instead of an eighth, and other values in eighths instead of quarters.

A wrong guess: that the order of the scan would not matter with software prefetching. In the order of rows the slots are scattered, and the search lost nearly all that the fold had gained.

**The scan** changed in three ways, which were not timed singly:

- If three quarters of the slots are allowed, it reads all of them in memory order.
- The query has 16 bits. With 8, its own error was half of the strict margin.
- The kernel computes both bounds, so that this arithmetic overlaps the cache misses.

The sum is twice the roofline. The kernel takes 12 µs, which is 25 GB/s; nothing else has more than 4 µs.

## Not built

| Option | Why not |
|---|---|
| 4-bit codes | Strict bounds would prune nothing on uniform vectors. Statistical ones save about 8 µs by estimate, but small collections would no longer be exact |
| Codes transposed in blocks of 16 rows | A filter that selects a third of the rows would read all codes |
| Rerank from the WAL or the disk cache | It would take 60% of a view off the heap, but only into the page cache, at about 14 reads per query |
| Store 3 bytes per component, and recover the fourth from the code | 14% less memory, but components near zero need an escape |
| One allocation for a version, its part and its memtable | Written and dropped: after a rewrite, the version kept the old memtable's arrays alive |
| Flush only the last version of each row | Tails of 16 MiB are already indexed. By calculation the rest is 12% to 20% of the flushed bytes in `peerbench mixed`, and under 9% in `agents`. A flush that replaces all segments would also need a task that `49a45f1` replicas reject |
