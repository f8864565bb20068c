# K13: creations and undeletes were lost after a clock had been ahead

**Found by** an independent test of rollbacks, by a model.

**Symptom.** After an accepted loss, 17 of 160 undeletes got 200 and lost their record, and 5 to 18% of the creations gave a lost collection. A cell had once restarted with its clock 10 minutes ahead.

**Cause.** [The skip of sequences](reissued-intent-sequences.md) follows the restart's term, and so the clock. A data shard refused the catalog's lower sequences, and the client took that for a deletion.

**Fix.** A refusal now counts as a deletion only with evidence. The client reads the sequence up to which the shard refuses. If that covers an intent that is unfinished and whose collection is listed,
the catalog skips past it, and the client repeats the creation with the catalog's next sequence. That needs no clock, no accepted loss and no new cluster version. The reconciliation does the same skip for all catalogs at its start.

A client also drops the sequences that it has not reported as finished after 2 s, by which time the leader has finished them. It kept them without a limit, and could finish another intent after a rollback.

**What remains.** After such a clock, a catalog can still give a number to a second intent, until a shard refuses it. The skip by term therefore stays: it also protects query nodes of `7af6b8b`,
and a command that finishes intents and is delayed across a rollback, within its 10 s. Random sequences were rejected, because the expiry of tombstones needs their order.

**Tests:** `TestCatalogSkipsSequencesThatDataShardsRefuse`, `TestClientFinishesNoIntentOfALostSequence`.

**Cost.** A creation that a data shard refuses, as beside a deletion, costs one more read of that shard. Below cluster version 2 a catalog cannot skip, so such a creation gets 504 instead of 200.
