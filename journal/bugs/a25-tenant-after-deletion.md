# A25: a tenant appeared after its deletion got 404

Suspected by the independent test of clients, and reproduced by the follow-up of its leads. In `tenant_appears_after_its_deletion.py`, two
full disks keep a creation uncommitted, so it gets 504. The deletion gets 404, and the tenant appears once the disks have space.

The gateway answered 404 from a linearizable read, which ignores uncommitted entries. The deletion's own command would have been ordered after
the creation, but was never sent. The other writes to a missing tenant had the same path.

Before any write route reports a tenant as missing, the gateway now commits an existing command without effect in the system shard, and reads again.
If that command does not commit, the answer is 503. The cost is one entry per such 404, which only the admin key can cause.

Test: `gateway` `TestWriteToAMissingTenantFollowsItsUncommittedCreation`.
