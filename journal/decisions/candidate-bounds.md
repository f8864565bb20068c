# Bounds on the candidates of a search

## Problem

Recall@10 was 0.0 on two tight clusters of 45,000 rows, plus a second segment of 10,000 rows inside one of them. The first
segment is centred between its clusters, so its 4-bit error exceeds all differences within a cluster. Its rows had the smallest
lower bounds, filled the limit of 32,768 candidates, and displaced every row of the precisely coded segment.

## Options

| Option | Result |
|---|---|
| Keep the best estimates instead of the best lower bounds | Not built: it still drops rows that may be nearer |
| No limit | Not built: 24 bytes per row and query, or 290 MB at 12 million near-duplicates |
| **Defer the excess rows to a bitmap, and bound them again after the rerank** | One bit per row. Recall of at least 0.95 in all 12 cases of the test, which had 0.0 to 0.86 |

## Other ways to lose a nearer row

- **An invalid threshold** (found by reading). An upper bound fails for 1.4% of the rows. Among very many rows at nearly one distance,
  the k smallest upper bounds all fail, and the scan rejects too much. A search now compares its threshold with the exact
  last distance, and scans again with that distance if it was lower. Recall of queries far from two tight clusters rose from 0.958 to 0.995.
- **Rounding.** 4 of 1,000 random mixtures of parts had recall 0.25 to 0.8: their cosine distances differed by less than the float32 rounding of
  the exact distance, which the bounds did not include. They do now.
- **The rounds over several nodes** reranked at most 2.5 candidates per result, by lower bound, and left out up to 15% of the expected
  result. They first chose by each candidate's probability of being nearer instead. They are now gone: every node returns exact distances in one round.
