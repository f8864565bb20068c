# B55: a query with many vectors reached its deadline on uncached segments

**Found by** an independent test of [B46's fix](b46-reads-beyond-disk-cache.md) (`batch_query_beyond_disk_cache_fails.py`, `batch_query_beside_idle_views_fails.py`).

**Symptom.** A query with 100 vectors got 503 if its collection exceeded the disk cache, or the space that idle views left there. Sometimes it got a 429 that advised a cheaper filter, although it had none.

**Cause.** The vectors were searched in turn. Each made its own object store round trips, about 0.18 s in all: for its rerank, to measure its result, and to encode that.
The 429 is the scheduler's, for any computation that is still running 0.2 s before its deadline.

**Fix.** If a segment is not wholly on the disk, up to 16 goroutines search the vectors, over one version and one selection. The results of all vectors are measured together, and
encoded together. Each goroutine is charged to the tenant. Beyond one per request, a node runs 32, because their fetches share a queue with other tenants.
The first needs no slot, so a request is not blocked by those that wait for a failed store. The 429 now advises smaller or more selective requests.

**Tests.** `TestUncachedSearchOverlapsTheFetchesOfItsVectors` and `TestDeadlineErrorAssumesNoFilter` fail without the fix. `TestWorkersShareTheSlotsAndTheTimeLimitOfTheirMeter` covers the accounting.

**Cost.** A search allocates a closure, and one per vector (not measured). On uncached segments, an oversized result is refused only after all vectors are searched.

**Limit.** The deadline still bounds the fetches of one request. In the script's setup on a shared machine, 100 vectors took 1.7 s and 1,000 took 8 s. With 2,000 the reply was the 429.

## Tried and undone

Idle views can hold so much of the cache that the download of a collection that would fit is refused. In `a53e90d`, a search of several vectors that lasted 1 s evicted them and repeated the download.
Evicting at every refusal was rejected, because cheap reads of several collections in turn would then download a collection each.
An independent test found that, in a store outage, the search evicted a view that was still answering (`batch_query_in_store_outage_evicts_cached_views.py`).
It probably also evicted a busy view without a fault, but the control of `batch_query_evicts_busy_view.py` is sometimes slow too. The commit was reverted.
The present fix adds no eviction, and both scripts pass.
