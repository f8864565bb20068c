# J3: a read returned a record that was written with a past expiry time

Found by an independent check of clients' records, by a model. Four clients added records with the time 1, as an import of an old export does, and 6% of their gets returned another client's.

A barrier returned its second reply although a write between the expiry and that reply had made another one due. It now repeats ([J1](record-returned-after-expiry.md)).

That alone could starve beside such writers. It also leaves other ways to a state between the write and its expiry: a view publishes the two separately, and a follower's head can be ahead of the barrier's.
So such records no longer enter the log. The leader refuses a batch whose first expiry has passed, and tells the sender the shard's time. The sender replaces each expired operand by its effect: an `add` by nothing, and
an `upsert` or `update` by a delete. The result is a transaction's batch with the same offsets, so it needs no new format.

Such a write takes two more round trips, and saves the expiry's entry. It still sets the dimension, and counts as written records. With a TTL, the first fix lost both for an `add`, as an independent test by a model showed.

A record can still expire between its check and its commit, or come from a query node of `7af6b8b`. An unpartitioned view therefore also stops at its barrier's head.
**One window remains, by reading:** a request that has its barrier's result, and has not begun to read, can see such a record while the next barrier folds it and its expiry. The write must have been committed over 2 s after the record's time.
Repeating such reads was rejected, because it would restart slow searches in collections with a short TTL.

Tests: `view` `TestViewTakesNoRecordBeyondItsBarrierFromAFollower`; `gateway` `TestWriteOfAPastTimeTakesEffectWithoutAnExpiry` and `TestAddOfAPastTimeIsCountedAndSetsTheDimensionBesideATTL`; `shard` `TestBarrierIncludesTheExpiryOfAConcurrentWrite`. The script had 0 wrong gets in 15,658.
