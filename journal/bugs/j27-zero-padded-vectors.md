# J27: zero-padded vectors had topics with a recall of 0

**Found by** an independent test of recall, by a model. `7af6b8b` has it too, and [J11](j11-low-recall-of-single-topics.md) missed it.

**Symptom.** 6,000 vectors of 384 dimensions in 300 groups were padded with zeros to 4,096. The mean recall was 0.98, and that of some topics 0. With the same components spread over all dimensions, it was 1.

**Cause.** Up to 4,096 dimensions, the rotation has three rounds, of which two mix 512 consecutive components. If only one such window is nonzero, the third round repeats each magnitude up to eight times.
The copies have the same quantization error, so the deviation was up to 2.83 times that of the model.

**Fix.** The margins for a centroid grow by the square root of `vector.EstimateRedundancy`. It inverts the last round of the query's difference from that centroid, and takes the fourth moment of its groups of 8 components.

**A first fix missed a case.** It took the largest share of the query's centered norm in one window, before the rotation. The finder then concatenated each item's vector with a dense one of its category. Only the difference from a list's
centroid is then concentrated, and topics again had a recall of 0 (`TestMarginsFollowTheDifferenceFromACentroid`).

One topic of 30,000 still had 0.8, because a clipped 4-bit component is repeated too. Its allowance now counts only the independent components, and that topic has 1.

**A regression of the second fix,** found by an independent test of it, by a model. The fourth moment assumes that the rows are as concentrated as the query. With half of a query's squared norm in the rows' padding, it gave 2.75 instead of 4.5,
and one topic in 40,000 missed its group. The estimate is now a bound for any rows (`TestRedundancyCoversRowsThatAreMoreConcentratedThanTheQuery`). That widens the margins of Gaussian vectors by 2% to 6% on average.

**Rejected.** Five rounds remove the cause, but need a new index format, and stored indexes would keep the bug. The worst factor for every query would widen the margins of ordinary vectors of 1,536 dimensions by 73%.

**Result.** The finder's script had a recall of 1 for every query in five runs: two seeds at 4,096 dimensions, and 3,072, 1,536 and 1,024 of 4,096. The concatenated vectors had it in three. `TestZeroPaddedVectorsFindAllNeighbors` has 0.97 and 0.98 without the fix.

**Cost.** Between 513 and 4,096 dimensions, one round of the rotation per probed list, and wider margins for concentrated differences. With the first fix, the finder measured 4.9 ms instead of 3.3 per padded query, in two noisy runs each.
