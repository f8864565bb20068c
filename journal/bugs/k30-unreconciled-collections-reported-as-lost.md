# K30: `accept-loss` reported intact collections as lost

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** A data shard had lost undeletes. `accept-loss` printed nine `LOST` lines that advised a deletion, and seconds later up to four of those collections had all their records.

**Cause.** A collection counted as lost whenever its shard lacked it, also before the reconciliation had repeated its undelete. `verify` and the 503 of a request gave the same advice.

**Fix.** The one function that decides this waits for the reconciliation of the collection's shards, and then looks again. At its deadline `verify` is incomplete, and a request is told to retry.
`accept-loss` waits up to two minutes for the reconciliation before it verifies.

**Test.** `TestCollectionWhoseUndeleteWillBeRepeatedIsNotLost` fails without the fix.

**Cost.** Up to three more reads for a collection that its shard lacks. Before the reconciliation, a request for it takes a second.
