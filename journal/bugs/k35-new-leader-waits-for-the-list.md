# K35: each new leader of a resumed cluster refused keys again

**Found by** an independent test of [the fix of K8](k8-rollback-revives-revoked-keys.md), by a model. No release has it.

**Symptom.** After `cluster resume --without-records`, a log node and a query node restarted while the store was still down. Tenant keys were refused for about 14 s.

**Cause.** A resumed shard serves keys once a read of `api-keys/revoked` has failed. Only the leader's memory had that fact, so its successor waited for another timeout.

**Fix.** The failure is replicated, with its restart term. The next restart of a majority voids it.

**Test.** `TestNewLeaderOfAResumedClusterServesKeysWithoutTheStore`. Without the fix, a new key was accepted after 9.5 s.

**Cost.** One log entry per restart of a majority in an outage of the store.
