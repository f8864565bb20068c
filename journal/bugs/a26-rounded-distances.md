# A26: rounded distances decided the ranking

**Found by** an independent test of search results, and reproduced by a test of its leads (`rounded_distances_decide_the_ranking.py`).

**Symptom.** An exact search of 300 `ip` vectors with components of 1e-5 had recall 0.76. With `l2` distances above 3.4e38, the result was arbitrary.

**Cause.** Rows were ranked by the reported float32 distance. 1 − a·b absorbs a small product, and clamping makes all huge or tiny distances equal.

**Fix.** Bounds, thresholds and the result heap use `ComputeRankingDistance`, which has no constant term and is not clamped. Only results are rounded.
The same mistake was in two more places:

- The coordinator of a partitioned collection merges reported distances. If the last one of a result has lost its precision, it asks
  the nodes again with vectors, and ranks by those.
- Cosine distances were recomputed in float64 only below 1e-5, where float32 rounding is already 1%. The limit is now 1e-3.

**Tests.** `TestRankingDoesNotDependOnTheScaleOfTheVectors` and `TestMergeOfNodesRanksRowsWhoseReportedDistancesAreEqual` fail without the fix.

**Cost.** That second round, whose vectors count against the result limit of 256 MiB. It occurs if the last `ip` distance is within 1e-4 of 1, or any last distance
is clamped or subnormal. An `ip` product of exactly 0 is computed twice.

**Rejected.** A float64 distance in each row would change the messages between query nodes during a rolling upgrade.

**A regression.** An independent test of this fix showed that one zero vector among 250 made the second round read the vectors of all lists, and get 413
(`second_search_round_exceeds_result_limit.py`, now in `test/reproductions`). Only the affected lists are now read again, in rounds of about 8 MiB.
