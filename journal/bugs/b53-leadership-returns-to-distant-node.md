# B53: the system shard kept returning to a slow node

**Found by** an independent test of network faults, with `system_shard_returns_to_slow_leader.py`.

**Symptom.** The system shard's preferred leader had a round trip of 630 ms to its peers. The shard had eight elections in 25 s, and the planner never relieved the node.

**Cause.** That round trip exceeds the election timeout, so the node lost the leadership, and its successor handed it back. Each change restarted the planner's observations.

**Fix.** A leader does not yield to a preferred node whose round trip is at least 450 ms and twice that of its own quorum. A leader that is slow itself, or must leave, still does.

**Test.** `multiraft` `TestLeadershipDoesNotReturnToANodeWhoseRoundTripExceedsTheElectionTimeout` fails without the fix.

**Cost.** After the link has recovered, the leadership returns only once the median round trip shows that.
