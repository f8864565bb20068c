# A39: all queries about one topic had a low recall

**Found by** an independent test of clients (`one_query_topic_has_low_recall.py`). `e462288` has it too. Only synthetic vectors showed it.

**Symptom.** Among 6,000 rows in five tight groups, queries from 11 of 300 other groups had a mean recall@10 below 0.9, down to 0.64. The mean over all groups was 0.98.

**Cause.** The margins of 1.1 to 2.3 standard deviations relied on errors averaging out. Similar rows and similar queries share their quantization
error, and the rotation is fixed. So a workload with one topic lost the same group of rows in every query.

**Fix.** Every scan has a margin of 3.5 deviations, as those below 16 dimensions had. The rules that narrowed or widened it by row count, result count,
refined rows and duplicates are removed, with their two tests. Stored indexes are unchanged.

| Margin | Topics below 0.9, of 1,850 in seven data sets, with 8 queries each | Lowest |
|---|---|---|
| Before | 33 | 0.29 |
| 3.5 | 1 | 0.81 |
| 4 | 0 | 1.00 |

The data sets had 6,000 to 300,000 rows in 5 to 30,000 groups, with an inner cosine of 0.95 to 0.999. The one topic had 0.999, which is nearly one repeated query.
Any margin is statistical. With 4, a search fetched more vectors than `TestDistanceLimitOmitsResultsAndTheirFetches` allows.

**Test.** `TestEveryQueryTopicHasItsRecallAmongSimilarRows`. The script's worst topic now has 0.998.

**Cost.** CPU milliseconds per top 10 at 384 dimensions, from `BenchmarkSearch` with one client. `0fd656f` and `c051bc4` ran alternately, three times each, on an idle EPYC machine.

| Vectors | 10,000 rows: before | After | 500,000 rows: before | After | Vectors read there: before | After |
|---|---|---|---|---|---|---|
| Clustered | 0.05 to 0.06 | 0.08 to 0.12 | 1.4 to 1.8 | 1.9 to 2.2 | 14 | 17 |
| Weakly clustered | 0.07 to 0.11 | 0.13 to 0.21 | 2.6 to 2.9 | 5.0 to 5.6 | 20 | 29 |
| Uniform | 0.09 to 0.12 | 0.16 to 0.27 | 1.4 to 1.6 | 6.8 to 9.0 | 35 | 64 |
