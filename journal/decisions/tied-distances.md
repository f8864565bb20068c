# Tied distances

**Problem.** A search reads the float32 vector of every row that its 4-bit code cannot tell from the last result. Two ordinary uses make that most rows.
Frameworks list records with the zero vector as a query, from which all normalized rows differ only by their rounding. That cost over 100 ordinary queries in `l2`.
And records without an embedding get a placeholder of zeros, which in `l2` is nearer to a query than any unrelated row. With a fifth of such records, every query cost 20 times as much.

**Decision.** Both cases have an order that is known when the segment is built, so index version 4 stores it. A search removes all but the first `n_results` + 1 allowed rows
from the segment's filter, and then runs unchanged. The further row shows that a tie was omitted, which the [copy lookup](ranking-order.md) needs.

| List | Size | Work per search |
|---|---|---|
| Rows of vectors that occur 128 times or more, with their groups | 8 bytes per such row | One bitmap, and a walk that ends when every group has enough allowed rows |
| In `l2`, the 1/32 of the rows with the smallest float64 norms | 0.125 bytes per row | A walk until enough rows are allowed |

**Rejected without a measurement.**

- One representative per group in the scan. A filter or a deletion can exclude the representative and allow its copies, so every stage would have to know about groups.
- Skipping copies at the rerank. The scan would still test the second bit of each, and read its 4-bit code.
- Every row's float64 norm on the disk. It serves any filter, but a zero query would read and verify 8 bytes per row.

**Limits.** A filter that excludes nearly all of the shortest rows makes a zero query read the other vectors of that segment. The log tail, and smaller groups, are read as before.

## Result

100,000 unit vectors of 384 dimensions in `l2`, through HTTP. CPU ms per top 10, in one run each on a busy machine.

| Query | `8c53c575` | With the lists |
|---|---|---|
| Ordinary | 1.9 | 2.2 |
| The zero vector | 338 | 0.7 |
| Ordinary, with a fifth of the records as zero placeholders | 44 | 0.9 |

That run preceded narrow margins for this size. `TestZeroQueryReadsFewVectors` and `TestQueryNearManyCopiesReadsFewVectors` bound the reads, and compare the results with an exact search under five filters.
