# One distant vector repeated a whole batch query

**Found by** an independent test of batch queries (`one_distant_vector_repeats_batch_query.py`).

**Symptom.** On a partitioned collection, a batch that took 7 s got 503 after 10 s once one of its vectors was multiplied by 1.5.

**Cause.** The first round limits each node's rows, by its share and by the distances of recent results. If one list could be incomplete, the coordinator searched all vectors again.

**Fix.** The second round searches only the vectors of incomplete lists. A request with several vectors gets no distance limit, because that prediction can be wrong for all of them,
for example with a more selective filter. A failed request records no distance, so each retry would have failed too.

**Test.** `TestSecondRoundOfABatchSearchesOnlyTheIncompleteLists` fails without the fix.

**Cost.** For a batch, each node reranks and returns its whole share. That was not measured; [an earlier count](../measurements/partitioned-query-latency.md) on 16 nodes gave about three times as many vectors and rows read.
