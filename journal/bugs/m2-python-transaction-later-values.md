# M2: a Python transaction committed later values of its arguments

**Found by** an independent test of the clients, by a model.

**Symptom.** A callback that reused one list and one array for two upserts stored only the second record.

**Cause.** The buffer kept references to the caller's objects until the commit.

**Fix.** `prepare_write` returns a deep copy, also of nested metadata and of the embedding function's result. A delete copies its IDs.

**Test.** `test_transaction_commits_the_values_of_each_call`.

**Cost.** One more JSON encoding of a write's columns other than embeddings.
