# Q7: one tenant's commits made another tenant's reads fail

**Found by** an independent stress test, by a model.

**Symptom.** 400 clients committed one record each, with a token from before a batch of 30 MB. Every get of another tenant that needed a large page of the log got 503 after 10 s.

**Cause.** Each commit read the log since its token, without any limit. Large replies share two connections per log node, in order of arrival. Patches and deletes read their changes in the same way.

**Fix.** `visitBatches`, which all of them use, takes a slot: a tenant has 8 per node for first pages, and 2 for later or oversized ones. A page has at most 16 MiB and one batch, so the slots also bound the memory of these reads.
They reserve none, because the size of a page is unknown before it arrives.

**Test.** `TestLargeReadsOfOneTenantLeaveTheLogToOthers`. The other tenant's gets take 0.1 to 0.3 s in the reproduction.

**Cost.** Commits still share no read, so those of a tenant that exceed what two transfers carry get 429 at their deadline. Four tenants can occupy a node's 8 large slots, and the others then take turns with them.
