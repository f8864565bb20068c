# A distance limit that survives an outlier

**Problem.** A coordinator sends each node a limit on the distance of the last result, so that a scan has a tight threshold from its first row. In a prototype of
[narrow margins](narrow-margins.md), a slice of 4 million rows took 1.6 ms per million rows with that limit, and 3.0 without. By its code, the limit was often absent:

- It was the maximum of 512 to 1,024 distances. One short or distant result removed it for that many searches.
- It needed 128 searches of the collection on that coordinator, which takes minutes in a fleet of collections.
- Classes shared 1,024 slots by a hash, and erased each other. With 600 classes, 44% share a slot.

**Decision.** A map keeps the last 512 distances of up to 4,096 classes. The limit is the larger of two values:

| Value | Serves |
|---|---|
| The largest distance, after up to three outliers are dropped. An outlier is 8 median absolute deviations above the median | Distributions with a long tail, such as those of real embeddings |
| A Gaussian prediction bound of about 99.7%, from the distances that are no outliers | The first searches, from the fifth on. The largest of four distances is exceeded by one search in five |

**Why not a plain quantile.** A search beyond the limit takes a second round without one, which more than doubles its latency. At the 99% quantile, those searches would be the p99.
For the same reason, outliers that are more frequent than 0.6% raise the limit or remove it.

**Result.** `TestDistanceLimitIsTightAndRarelyExceeded` has an outlier in every 300 Gaussian distances. The limit stays within 5.5 deviations of their mean from the 64th search on, and fewer than one search in 300 exceeds it.
