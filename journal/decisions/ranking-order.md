# Ranking in float64, with ties in insertion order

**Problem.** Two wrong answers had one cause: results had no total order.

- G2: the rerank summed in float32. With a year in one component, recall@10 in `ip` was 0.09 on 1,000 rows. Partitions were merged by the rounded distance.
- G4: rows at equal distance came in the order of a heap, so pages of a growing `n_results` repeated and omitted rows.

**Decision.** The order is (float64 distance, insertion offset), in the heap of a search, in the merge of nodes, and in the test of whether a node
may hold more rows than it returned. Recall in that case is now 1.000.

| Option | Assessment |
|---|---|
| Float32, then float64 for rows within its error of a neighbour | Not built. It needs an error bound per space, and a second read of vectors that may be on a disk. A node cannot know which of its rows nearly tie with another node's, so every returned row needs float64 anyway |
| Scalar float64 | 300 to 2,000 ns per row of 384 dimensions |
| **Float64 in AVX2 and AVX-512 for every reranked row** | 60 to 150 ns per row, against 25 to 60 in float32. One pass, and no bound |

The sum has 16 lanes in a fixed order and no inexact fused operation, so all instruction sets give identical bits. Otherwise copies of one vector on two
kinds of CPU would not tie. Cosine divides before its square root, so that integer multiples of a vector tie too.

A search used to stop once k rows were at distance 0. It now compares the insertion offsets of the remaining candidates, and reads only the vectors of earlier
ones. Offsets are read only at a tie. A zero query in `cosine` or `ip`, for which all rows tie, reads one or two batches per segment.

**Messages.** The float64 value follows the record inside each encoded row, where `52382ff` ignores it. Rows of such a node are compared by their
rounded distance. The second round with vectors, which that release takes if rounding loses most digits, now runs only for such nodes
(`query/scatterrounded.go`). The order is total once all query nodes are upgraded.

**Cost.** `BenchmarkSmallTables`, µs per search, old and new alternately on a busy shared machine:

| Search | Before | After |
|---|---|---|
| 100 rows | 16.5, 15.9, 17.5 | 22.2, 19.2, 19.0 |
| 100 rows, one user | 12.4, 11.1, 12.7 | 12.8, 13.6, 13.6 |
| 1,000 rows | 34.5, 36.1, 39.4 | 34.2, 38.5, 39.7 |
| 1,000 rows, one user | 27.7, 25.4, 30.3 | 32.7, 31.9, 37.4 |

The mean difference is 3 µs, of the 480 µs that one write and one query cost through HTTP. A profile at 100 rows attributes 0.5 µs to the kernel, and 0.5 µs to the heap and the sort.

**Tests.** `TestSearchRanksRowsThatFloat32CannotDistinguish` and `TestEqualDistancesAreInInsertionOrder` cover three spaces, four sizes and four layouts; 47 of their 48
cases failed before. `TestDeferredCandidatesAreInInsertionOrder` has 70,000 duplicates, and `TestMergeOfNodesOrdersByUnroundedDistanceAndThenByInsertion` 8 partitions.

**Limits.** Components near 1e9 beside others near 1 exceed float64 too.

## Missed copies

In an independent test with partitions and a filter, 3 of 11,760 approximate queries omitted earlier duplicates for later ones.

**Cause.** No candidate limit cuts a tie. Each part encodes a vector relative to its own centroid, so its copies share one error within a part, and have
another in the next. An error beyond 3.5 deviations rejects all copies of one part. It needs a threshold without slack, as later copies in the exactly
scanned tail give: 1 of 20,000 such queries failed. A first attempt, with two segments and the earlier one scanned first, had no failure in 120,000.

**Fix.** The estimate of a row has no code error if the query is that row. So each vector that occurs twice in a result, or whose row ties with an omitted one, gets a
*copy lookup*: a search for that vector with its own distance as the fixed threshold. For `ip` the lookup keeps the query's norm. The coordinator of partitions
runs the lookups after its merge, because a node may have missed all of its copies. A query without a tie does no further work.

| Option | Assessment |
|---|---|
| **A lookup per duplicated vector** | At most `n_results` / 2 + 1 scans, which refine few rows and skip most IVF lists. Not timed on a large collection |
| One more scan with a margin of 7 deviations | Not built. On uniform vectors it would refine most rows, and it cannot be combined with skipping lists by an estimate |
| A hash table of the vectors in each part, used for every result | Not built. It also covers a result with a single copy, but costs a stored section, and a second round in every query of a partitioned collection |

The lookup is a negative `KeptShare`, and its rows carry a mark after the ranking distance. Earlier releases disregard both, and the coordinator discards rows without the mark, so it needs no cluster version.

**Limit.** A search that finds exactly one copy sees no tie. The missed copies then lower recall like any missed row, and a larger `n_results` may find them.
That is not impossible to prevent: a copy lookup for every returned row would do it, for `n_results` more scans per query. But it is the approximation of the search, and not an order of ties.
Change the found copy by one bit, so that nothing ties: the part with the missed copy has the same codes and misses it too, and pages shift in the same way. Only an exact search prevents both.

An independent review compared that miss with the promises, by reading, and found none broken:

| Promise | Why it holds |
|---|---|
| A query for a just-written vector returns it (P2) | The query is then the vector of every copy, so no part has the code error that the miss needs |
| Recall (P4) | It is a mean. The returned copy has the distance of the missed one, and that distance is exact |
| Exact below 4,096 rows; `min(n_results, matches)` rows | Small parts have strict bounds. A threshold rejects a row only after `n_results` others were found |
| Equal distances are in insertion order | That orders the returned rows. Which rows are returned at the limit is promised only for an exact search, or when two copies were found |

**Tests.** `TestSearchReturnsTheEarliestCopiesOfAVector` and `TestMergeOfNodesReturnsTheCopiesThatOneNodeMissed` fail without the lookups.
