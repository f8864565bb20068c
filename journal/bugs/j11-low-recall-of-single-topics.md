# J11: single topics had a low recall, and a later copy preceded an earlier one

**Found by** an independent review of the documents' admissions, by a model.

**Symptom.** Among 1,060,000 random rows, 4 to 15 of 4,000 topics had a recall@10 below 0.9, down to 0.47. Among 6,000 rows in tight groups, 4 of 60,000 topics had 0.55 to 0.79.
With `n_results=1`, 12 of 6,000 queries returned the later of two equal vectors.

**Causes.**

- Segments without similar rows had margins of 2.5 and 3 deviations, and of 2 from a million rows on. That test looked only at rows, but similar queries share their errors too.
- 3.5 deviations miss one in 4,000 rows at the threshold, and a group of similar rows with it.
- The model of the 4-bit error is wrong in its tail. That code clips a component at 2.7 standard deviations, so a row with one large component has up to twice the model's error.

**Fix.** Every code of every part has a margin of 5 deviations. That of the 4-bit code grows by `sqrt(1 + 128 / dimension)`: to 8.7 at 64 dimensions, 5.8 at 384 and 5.2 at 1,536.
The similarity test and both narrow margins are removed. Stored indexes stay valid. A rerank fetches up to 128 rows at once instead of 32, so that it still takes two rounds.

150,000 topics on 6,000 rows in 300 groups (32, 128 and 384 dimensions), and 20,000 on 20,000 uniform rows, against an exact search:

| Margin | Topics that miss a row | Below 0.9 | Lowest | 4-bit codes read for 1.1 million uniform rows |
|---|---|---|---|---|
| 3.5 | 44 | 9 | 0.2 | 3,900 |
| 4 | 12 | 3 | 0.5 | 6,500 |
| 4.5 | 1 | 1 | 0.7 | |
| 5 | 1 | 1 | 0.7 | 16,800 |
| 5.5 | 1 | 1 | 0.7 | 25,700 |
| 6 | 1 | 0 | 0.9 | 38,400 |
| **5, with the term for clipping** | 0 | 0 | 1.0 | 17,400 |

**A wrong guess** was that a wider margin alone would do. One topic still failed at 6 deviations, which a Gaussian error does once in 10^9 rows, and that revealed the clipping.
In a simulation of Gaussian rows, 5 deviations of the 4-bit model miss 1e-5 of the rows at the threshold at 64 dimensions, and 1e-6 at 384. With the term it is about 1e-7 or less.
A row's own error would be a tighter bound, but the records do not store it.

**Limit.** The margin stays statistical: each of the three codes misses a row at the threshold with a probability of up to 3e-7. That includes the earlier of two copies.
Only a copy lookup for every result would exclude that, at `n_results` further scans ([ranking-order.md](../decisions/ranking-order.md)). It was not built.

**Tests.** `TestTopicsWithTheLargestCodeErrorsFindAllNeighbors` and `TestSearchReturnsTheEarlierOfTwoCopies`. Three tests of the number of reads have higher bounds.

**Cost.** A top 10 of 1.1 million rows of 384 dimensions. `7af6b8b` and the fix ran alternately on a busy machine.

| Vectors | CPU ms: before | After | 4-bit codes read: before; after | Vectors read: before; after |
|---|---|---|---|---|
| Clustered | 4.3, 2.5, 3.9 | 4.0, 3.9, 4.2 | 296; 668 | 18; 25 |
| Weakly clustered | 5.3, 3.4, 4.2 | 17.6, 20.4, 14.7 | 163; 2,629 | 33; 65 |
| Uniform | 5.8, 3.5, 9.1 | 29.7, 42.0, 42.5 | 694; 17,442 | 65; 186 |

`BenchmarkOpenLoop` with 5 million uniform rows at 40 queries/s went from 27 to 59 ms of CPU, and from a recall of 0.991 to 1.000, in one run each.
The 4-bit codes and the vectors are on the disk, so a query on an empty page cache slows down in proportion to those reads.

```sh
go test ./internal/engine/index -run '^$' -bench 'Search/(uniform|clustered|weakly_clustered)/clients=1$' -benchtime 100x -index.rows 1100000
```

**A further cost.** An independent test of this fix, by a model, ran 1.06 million rows with a full disk cache and a budget of 512 MiB. The heap peaked at 821 MiB instead of 571, and the median query took 1.6 to 1.9 s instead of 20 to 50 ms (3 of 3; not profiled).
[The CPU on an idle machine](../measurements/cost-of-the-fixes-after-7af6b8b.md) was measured separately.
