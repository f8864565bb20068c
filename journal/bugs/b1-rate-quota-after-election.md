# B1: an election made the rate quota refuse every request

Found by the independent test of operations. In `election_makes_rate_quota_refuse.py`, the system shard's leader is paused for 2 s and gets its
leadership back. A tenant at 1% of its quota then got 429 for as long as that shard had been idle.

A leadership continues the clock from the last entry, so an idle shard's clock goes back. The ledger of debts stayed in the replica's memory, and its
times were then in the future. Admission on data shards had the same mistake: a reservation of a delete by filter, or the start of a wait at a backlog
limit, could lie in the future and stop a collection's writes.

The log node now calls `ResetLeaderTimes` on both machines before each leadership. Membership already resets its observations. An election forgives
the leader's debts; each query node keeps its own copy.

Resuming from the node's own earlier clock was rejected. That jumps ahead of the leader in between, which expires leases and deduplication results early.

Tests: `node` `TestElectionsAddNoDebtToARateQuota`; `shard` `TestReservationEndsWithItsLeadership`.
