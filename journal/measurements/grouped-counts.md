# Filtered and grouped counts

A grouped count reads the metadata of each selected row through the row reader, because postings hold only the hashes of strings.
Nodes return partial counts, which the coordinator sums. It is a new operation kind, which the decoder of `52382ff` rejects, and the route waits for the cluster version.

Method: the median of 15 sequential HTTP requests from Python to `logvec up --flush-age 1s`, after the backlog reached 0. Client and cluster shared 4 cores of a saturated machine,
so the times include waits for the CPU. Rows have 2 dimensions and 3 metadata keys.

| Request | 1,000 rows | 500,000 rows |
|---|---|---|
| No filter | 2.1 ms | 4.7 ms |
| A filter that selects 1% | 2.2 ms | 2.8 ms |
| That filter, 7 groups | 2.8 ms | 11 ms |
| No filter, 100 groups | 3.5 ms | 280 ms |

Counting posting lists, and reading one row per list for its value, could avoid the scan of the last case. It was not tried.
