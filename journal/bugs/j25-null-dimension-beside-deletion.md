# J25: a collection had the dimension null beside its deletion

Found by an independent check of catalog histories, by a model: 1 to 5 of 150 listings, and responses of forks and undeletes.

The dimension is read from the data shard after the catalog. A collection that was deleted in between counted as an unfinished creation, which has none.

A listing now reads its page again if a collection is missing. It describes each collection once, so that frequent deletions do not starve it. A fork or an undelete uses the dimension that its source had at its start.
That is still null if the source gets its first record during the fork, and the fork is deleted before its response. The cost is one more catalog read per page with a missing collection.

Tests: `gateway` `TestListingBesideADeletionOmitsNoDimension` and `TestForkThatIsDeletedBeforeItsResponseHasItsDimension`.

## Regression: listings starved

An independent test of the fix, by a model, had 32 clients create and delete collections in a database of 3,000. Listings took 4.5 to 10 s, and one got 503, because each repetition found other missing collections.
A page is now repeated at most once, and the slowest listing took 1.1 s. `TestListingRepeatsAPageOnceBesideContinualDeletions` fails without that.

## A collection that lived within one listing

The repeated page could have a new collection that was deleted before its description too. The data shard now also returns the dimension of a hidden collection, and each replica keeps those of its last 1,024 to 2,048 removed ones in memory.
That covers the response of a fork as well. `TestListingHasTheDimensionOfACollectionThatLivesWithinIt` was the expected failure. The cost is up to about 100 KB per replica, and no stored format changes.

Storing the dimension in the catalog was rejected, because each first write would need a catalog commit. Omitting the collection would return a set of names that never existed.

The dimension was still null if that second deletion was permanent, and before the description the shard forgot it: by 1,024 further deletions, a move of the slot, or a new leader that has loaded a later checkpoint. A leader of `7af6b8b` returns none.

## A page with a limit or an offset

An independent test of tenants, by a model, found that the collection need not be new: deletions move existing ones into the repeated page. At `7af6b8b`, 6 of 1,080 listings with `limit=10` had a null dimension beside 16 deleting clients.
The fix above covers it, also with an empty cache of dimensions (`TestLimitedListingHasTheDimensionOfACollectionThatEntersItsRepeatedPage`).

## A dimension that the shard has forgotten

**Cause.** A description without a dimension meant an empty collection, an unfinished creation, or a forgotten deletion.

**Fix.** The shard also remembers deleted empty collections, and says whether it knows the ID. If it does not, the listing asks the catalog: a collection that is still there had no dimension.
Only otherwise is the page read again, as often as necessary. `get_or_create` repeats its lookup in the same case, and a fork of an empty source reads the dimension again under its lock.

**Tests.** `TestListingOmitsACollectionWhoseDimensionARestartHasDiscarded`, its variant with a limit, `TestGetOrCreateDoesNotReturnACollectionWhoseDimensionARestartHasDiscarded` and
`TestForkHasADimensionThatItsSourceGetsBeforeTheLock` fail without the fix. `TestListingRepeatsAPageOnceBesideCollectionsWithoutADimension` guards against the earlier starvation.

**Cost.** One small catalog read per unfinished creation in a repeated page.

## Beside a leader of the previous release

**A regression,** found by an independent test of that fix, by a model. The shard's flag said that it knew the ID, and a leader of `7af6b8b` never sets it. So each deletion made a listing repeat its page.
With one of three servers upgraded and 128 clients that created and deleted collections, the median listing took 7.7 s instead of 0.21 s. With 192 clients, 2 of 3 got 503.

**Fix.** The flag now says that the ID is unknown, so beside such a leader a page is repeated only once. `TestListingRepeatsAPageOnceBesideDeletionsOnThePreviousRelease` fails without that.
With 192 clients, all 453 listings of three runs in mixed clusters then got 200, with medians of 0.13 s.
Requiring the cluster version instead would have kept the null dimension until the finalization.

**What remains.** While a leader runs `7af6b8b`, a collection that enters a repeated page and is deleted before its description has a null dimension, as in that release.
That leader cannot return the dimension, and further repetitions fail requests. `TestKnownIssueListingOmitsTheDimensionOfADeletionOnThePreviousRelease` shows it.
