# J27: zero-padded vectors had topics with a recall of 0

**Found by** an independent test of recall, by a model. `7af6b8b` has it too, and [J11](j11-low-recall-of-single-topics.md) missed it.

**Symptom.** 6,000 vectors of 384 dimensions in 300 groups were padded with zeros to 4,096. The mean recall was 0.98, and that of some topics 0. With the same components spread over all dimensions, it was 1.

**Cause.** Up to 4,096 dimensions, the rotation has three rounds, of which two mix 512 consecutive components. If only one such window is nonzero, the third round repeats each magnitude up to eight times.
The copies have the same quantization error, so the deviation was up to 2.83 times that of the model.

**Fix.** A query's margins grow by the square root of `vector.EstimateRedundancy`: the largest share of its centered squared norm in one window, over the share of an even spread. That predicts
2.83, 2.45, 1.73 and 1.41 at 4,096, 3,072, 1,536 and 1,024 dimensions, where the finder measured 2.83, 2.54, 1.78 and 1.5.

**Rejected.** Five rounds remove the cause, but need a new index format, and stored indexes would keep the bug. The worst factor for every query would widen the margins of ordinary vectors of 1,536 dimensions by 73%.

**Result.** The finder's script had a recall of 1 for every query in six runs: three seeds at 4,096 dimensions, and 3,072, 1,536 and 1,024 of 4,096. `TestZeroPaddedVectorsFindAllNeighbors` has 0.97 and 0.98 without the fix.

**Cost.** Between 513 and 4,096 dimensions, the margins of evenly spread vectors grow by a few percent, and more for a vector whose norm is concentrated. That is computed, and the time was not measured.

**Limit.** The estimate uses the query's distance from the mean of all rows, not from a list's centroid. It is too low if the centroids are dense and only the residuals are padded.
