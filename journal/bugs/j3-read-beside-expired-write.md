# J3: a read returned a record that was written with a past expiry time

Found by an independent check of clients' records, by a model. Four clients added records with the time 1, as an import of an old export does, and 6% of their gets returned another client's.

A barrier returned its second reply although a write between the expiry and that reply had made another one due. It now repeats ([J1](record-returned-after-expiry.md)).

That alone could starve beside such writers. It also leaves other ways to a state between the write and its expiry: a view publishes the two separately, and a follower's head can be ahead of the barrier's.
So such records no longer enter the log. The leader refuses a batch whose first expiry has passed, and tells the sender the shard's time. The sender replaces each expired operand by its effect: an `add` by nothing, and
an `upsert` or `update` by a delete. The result is a transaction's batch with the same offsets, so it needs no new format.

Such a write takes two more round trips, and saves the expiry's entry. It still sets the dimension, and counts as written records.

Tests: `gateway` `TestWriteOfAPastTimeTakesEffectWithoutAnExpiry`; `shard` `TestBarrierIncludesTheExpiryOfAConcurrentWrite`. The script had 0 wrong gets in 15,658.
