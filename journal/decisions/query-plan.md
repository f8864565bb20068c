# One query plan, and searches on top of it

## Problem

A read between query nodes had a kind, and the executor, the coordinator and the encoding each switched on it. Ordering, text ranking and its statistics would have added three more.
Chroma's Search API also needs several ranked lists, and then fields, from one snapshot.

## Decision

A read is a `plan.Plan`. Each ranking or aggregate is a pair of functions: one reads a node's tables, the other merges such outputs. Selection, limit and projection stay inside the first,
so that a table reads only what it returns. The options below were compared by reasoning; only the chosen ones were built.

| Question | Choice | Rejected |
|---|---|---|
| Encoding | The three plans that `52382ff` knows keep its bytes. Others append CBOR, and wait for the cluster version | One new encoding: a second encoder until finalization, and CBOR on the main path |
| Sort keys | Bytes that compare like the values. The merge needs no types, and a cursor is the last key with a digest of its request | Typed values, which need the same comparison in the table, the merge and the cursor |
| A search | A sequence of plans, which the collection's owner runs on a pinned version or at one offset | Fusion in each partition: ranks and intersections are wrong unless they use merged lists |
| Schemas | A field of the stored configuration, which forks, the recycle bin and backups already copy | A new field of the catalog |
| Disabled indexes | Three constant bytes in the ID of such a collection. Only then does a filter look up its schema | A lookup for every filtered collection, which adds a read of the catalog to each first query |

## Cost for a vector query

`BenchmarkWarmSearch`, in µs, three alternating runs on reserved cores of a busy machine. The plan adds one allocation and 182 bytes to a local query. Its time is within the noise.

| Case | `d32bbc6` | `8c5394c` |
|---|---|---|
| Local | 17.7, 16.0, 19.0 | 17.1, 18.5, 15.5 |
| Local, filtered | 13.1, 11.3, 12.4 | 11.1, 13.8, 11.0 |
| Forwarded | 24.8, 24.6, 22.1 | 24.1, 22.3, 23.7 |

## Mistakes

- The first model test passed without reading any postings, because tables below 4,096 rows copy their segments into a memtable. Coverage showed it. It now also runs with larger partitions.
- The coordinator took a long list by terms for a page in insertion order, and located it by counts. With a filter and a limit above 65,537 that dropped later rows. A review found it.
