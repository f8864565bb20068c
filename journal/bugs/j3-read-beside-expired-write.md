# J3: a read returned a record that was written with a past expiry time

Found by an independent check of clients' records, by a model. Four clients added records with the time 1, as an import of an old export does, and 6% of their gets returned another client's.

A barrier returned its second reply although a write between the expiry and that reply had made another one due. It now repeats ([J1](record-returned-after-expiry.md)).

That alone could starve beside such writers. It also leaves other ways to a state between the write and its expiry: a view publishes the two separately, and a follower's head can be ahead of the barrier's.
So such records no longer enter the log. The leader refuses a batch whose first expiry has passed, and tells the sender the shard's time. The sender replaces each expired operand by its effect: an `add` by nothing, and
an `upsert` or `update` by a delete. The result is a transaction's batch with the same offsets, so it needs no new format.

Such a write takes two more round trips, and saves the expiry's entry. It still sets the dimension, and counts as written records. With a TTL, the first fix lost both for an `add`, as an independent test by a model showed.

A record can still expire between its check and its commit, or come from a query node of `7af6b8b`. An unpartitioned view therefore also stops at its barrier's head.
One window remained, by reading: a request that had its barrier's result, and had not begun to read, could see such a record while the next barrier folded it and its expiry.
Every barrier reply now has the shard's time. If a page has a record that had expired by then, the table's versions up to the barrier's head are hidden, and a read that starts on one takes a new barrier
(`TestReadBesideTheNextBarrierSeesNoExpiredRecord`). A running read keeps its version, so slow searches do not restart. Hiding every page with an expiry time was rejected, because reads beside a bulk load with a TTL would
use up their five attempts. The cost is 8 bytes per reply of a shard with expiring records.

**J24, a regression,** found by an independent test of the replacement, by a model. A transaction that added a record with a past time and then removed that time stored nothing, because each operand was replaced alone.
An operand now stays if a later one has its ID (`TestLaterOperationOfATransactionReplacesAPastTime`). Computing the net effect was rejected: an update of a past time and then an `add` would need "delete if present, else insert".
Such a batch is logged with its past time, which costs an expiry.

Tests: `view` `TestViewTakesNoRecordBeyondItsBarrierFromAFollower`; `gateway` `TestWriteOfAPastTimeTakesEffectWithoutAnExpiry` and `TestAddOfAPastTimeIsCountedAndSetsTheDimensionBesideATTL`; `shard` `TestBarrierIncludesTheExpiryOfAConcurrentWrite`. The script had 0 wrong gets in 15,658.
