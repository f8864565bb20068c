# J2: an add beside a write of a past expiry time was lost

Found by an independent test of the journal's recorded suspicions, by a model. Two clients wrote one new ID at once, one of them with a time 5 s in the past. The other's record must exist in either order, and was absent in 651 of 1,315 rounds.

Admission looked only at applied batches, so the `add` was logged between the expired record and its expiry. `Apply` refused that only for a time over 10 s past.

Admission now also knows the first expiry of the appends in flight ([J1](record-returned-after-expiry.md)). A later append waits for them and for their expiry. In the other order, a batch with an expired record could overtake
a paced append, so its sender [replaces those records](j3-read-beside-expired-write.md).

The leader keeps one minimum per collection, until no append with an expiry time is in flight. Under continuous writes of expiring records, those appends therefore drain once per lifetime.
The first fix kept it until no append at all was in flight. An independent test of that fix, by a model, showed that 32 clients' deletes, which never wait, then blocked every `upsert` until its deadline, with 5 ms between the nodes.

**Q20, a regression,** found by an independent test of upgrades, by a model. The shard also refused a checked batch with an expired record while another append was in flight. A query node of `7af6b8b` repeats its batch unchanged, so beside
32 writers it got 503. Such a batch now waits for the appends in flight other than deletes, and those that arrived after it wait for it. The order of arrival keeps a stream of such batches from starving the others.
The script's slowest write took 0.14 s in three runs (`TestExpiredRecordIsAdmittedBesideContinuousAppends`). The cost is one drain of the collection's appends per such write.
The refusal also starved a write of 86 MB whose records expired one per second during its upload, as an independent check of recorded requests by a model showed. That write now takes 5.6 s.

Tests: `shard` `TestCheckedAppendFollowsTheExpiryOfAConcurrentWrite`, `TestAppendWaitsForAnAppendInFlightWhoseRecordsHaveExpired`, `TestAppendDoesNotWaitForAppendsInFlightWithoutExpiry` and `TestExpiredRecordDoesNotOvertakeAnAppendInFlight`.

**A regression of the dimension.** An independent test of the operator's tools, by a model, wrote only expired records to an empty collection. A cached view then answered a query of another dimension with 200, because it took the dimension only from vectors.
It now takes it from the batch's header (`TestWriteOfOnlyExpiredRecordsSetsTheDimensionOfACachedView`, which fails without that).
