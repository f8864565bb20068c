# M4, M19: the change of the embedding model lost fields and locked out keys

**Found by** an independent test that built a service from the documents, by a model.

**Symptom.** Records that were exempt from the TTL expired in the copy. Absent documents became the text `None`, and URIs were dropped. A key of the collection got 403 for the name, and its writes to the retired collection still succeeded.

**Cause.** Each user had to write the copy, and the example's was right only for its own records. No read shows an exemption. The steps ended before the keys and the retired collection.

**Fix.** `Collection.copy_changes` applies one page with every field, and sends `"logvec:expires_at": null` for a record without a time. It refuses a target that has records at the start, or that lacks the source's TTL.
It embeds a page before it changes the target. The steps now create the target's keys before the swap, and delete the source after it.

**Rejected.** A swap that moves the keys' scope would break the promise that a key follows its collection, and would give a key records that it never covered.

**M22.** A number that `52382ff` stored under `logvec:expires_at`, or that a client sent as `logvec:literal:expires_at`, has no effect, but read like an expiry time, so the copy applied it. Other keys with that prefix stopped the copy with 400.
No response showed the difference, so a page of the feed now has `literal_expiry_ids`, and the copy escapes every key without an effect (`test_copy_keeps_literal_keys_without_effect`). Escaping the keys in the feed itself would have changed what its consumers read.

**Tests.** `test_copy_keeps_every_field_and_the_exemption_from_the_ttl`, `test_copy_applies_the_sparse_function_of_the_target`, and the example.

**Cost.** None.

M19's tests are `test_documented_swap_leaves_a_collection_key_that_works` and `test_mem0_uses_the_tenant_of_its_key`. The second showed that the sample also needs a key of one database, or `default_database`, which it now says.

A developer noticed that the copy got 400 for a record that updates had grown above 4,096 keys or 16 MiB. Such a page is now one upsert that repeats the ID with parts of the metadata, as in an import (`test_copy_keeps_metadata_above_the_limits_of_one_write`).
