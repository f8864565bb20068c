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
