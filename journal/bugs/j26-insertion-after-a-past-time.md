# J26: an insertion after a past time in the same request was lost

**Found by** an independent check of recorded requests, by a model. `7af6b8b` has it too.

**Symptom.** A transaction updated a record to a past time and then added or upserted its ID. It got 200, and the new record was absent. So was that of one `add` or `upsert` that repeated an ID after a past time.

**Cause.** [J24's fix](j3-read-beside-expired-write.md) kept an expired operand whenever a later one had its ID. The `add` then found the record, and the `upsert` inherited its time.

**Fix.** The operand stays only if a later update or upsert removes or postpones the time, before any other insertion or deletion of the ID. Otherwise it is replaced, as in a request of its own.
Replacing every expired operand is simpler, but is J24.

**Test.** `TestInsertionFollowsAPastTimeOfTheSameRequest` fails without the fix. There is no cost.
