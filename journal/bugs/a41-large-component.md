# A41: one very large component lowered recall

**Found by** an independent test of queries (`inner_product_with_large_component_has_low_recall.py`).

**Symptom.** Recall@10 was 0.77 to 0.84 in `ip` if component 0 was a Unix timestamp in the rows and 0 in the queries. It is now 1.000 with the same three seeds.

**Cause.** The rounding margin of a score was relative to the score of the centroid. The rotation spreads the float32 error of a large component over all components,
so the error is relative to the norms of the operands, also if they cancel. Lower bounds then exceeded exact distances, and the rerank ended early.

**Fix.** Only the margins of a query change, so existing segments need no rebuild. Segments and the log tail share them.

- `ip`: the bounds of rows and of IVF lists include an error relative to (|query| + |origin|)².
- `l2` had the same mistake for a query near a centroid that is far from the mean of the rows: four groups 1e8 apart had recall 0.59 in the log tail.
  The bounds of rows and lists now include the error of the transform, relative to the norm of the centred query. Cosine uses the same code, and showed no loss.

**Unchanged, after reading.** The int8 bounds below 4,096 rows and the bounds of centroid codes are already relative to the norms. The rerank does not rotate, and subtracts before
it squares for `l2`. It sums `ip` in float32, so it does not order rows whose products differ by less than about 1e-7 of their largest term. Cosine distances below about 1e-16 are not ordered either.

**Test.** `TestLargeComponentDoesNotLowerRecall` fails without the fix in four cases, with recall down to 0.14. They include IVF lists, the log tail and a filter.

**Cost.** On the ten test distributions in three spaces (20,000 rows, 128 dimensions), a query reranks at most 0.2% more rows. The change of its time was within the noise of about 13%.
If the rounding error exceeds the differences between rows, as in the script, a query reranks up to all of them, as an exact search does.
