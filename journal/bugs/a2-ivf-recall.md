# A2: IVF probes missed the nearest rows

**Found by** an independent test of search results (`excluded_topic_recall.py`, `averaged_query_recall.py`, `rare_topic_recall.py`,
`chunked_documents_recall.py`, `inner_product_list_recall.py` and `unencoded_vector_missed_in_lists.py`).

**Symptom.** Recall@10 was 0.60 to 0.88 in segments with IVF lists, without any fault.

**Cause.** A probe stopped on rules that were calibrated with stored rows as queries. Nothing bounded the rows of the remaining lists, so
other queries and filters missed them.

**Fix.** A list is skipped only if the triangle inequality, or for `ip` the Cauchy-Schwarz inequality, puts all its rows beyond the threshold.
`Open` derives each list's radius from the scales of its 4-bit codes, so existing segments are covered and the format is unchanged. A list
with an unencodable row has an infinite radius. All four stopping rules are gone.

**Rejected.** A prototype assumed a cosine of at most 0.7 between the residuals of a row and the query. It scans less, but is another assumption
about the data: rare topics had 0.966 with it, and 0.868 with 0.5.

**Tests.** `TestRecallOfAveragedQueries` and `TestEveryProbeReadsAnUnencodedRow` fail without the fix.
`TestNoListIsSkippedAtTheDistanceOfOneOfItsRows` checks the bound for every row.

## Recall after the fix

Recall@10 against float64 search, through HTTP. The last three rows are the lowest mean over 200 queries of each of these kinds: fresh rows, means of 5 and
of 20, differences, random directions, random filters of 3% and 10%, a filter for the 30% of the rows farthest from one query, and one that excludes the query's topic.

| Data | Lowest recall |
|---|---|
| The six scripts, with seeds 1, 11 and 12 | 0.994 |
| Nine new distributions of 48,000 rows in three spaces, with 2 to 256 intrinsic dimensions, heavy tails, nested or tight clusters, binary values and a random walk | 0.974 |
| all-MiniLM-L6-v2 embeddings in three spaces: 30,000 templated log lines, those with 1% of prose, and 35,000 comments from Go's source. Also queries from the other text | 0.991 |
| 2 million x 64 in topics of different spread, `l2`, after the load and again after two more minutes for merges. Also queries for rare topics | 0.991 |

A lead on sign planes was not confirmed. In 16 indexes of 300,000 x 384 with the hints of 16 nodes, queries along directions with 0.75 to 1 times the usual
deviation had at least 0.935 (at 0.92; 60 queries per value). Larger collections were not tried.

## Cost

`BenchmarkPartitions -table.clustered -table.rows 1000000`, three alternated runs on 8 cores of a shared machine. Both versions read the segments that the old one wrote.

| CPU ms per query | Before | After |
|---|---|---|
| Unfiltered | 0.68 to 0.75 | 4.1 to 4.3 |
| Half of the rows | 1.2 | 5.6 to 6.3 |
| One user | 0.81 to 0.85 | 0.89 to 1.2 |

Uniform vectors have no lists, so their scans are unchanged.
