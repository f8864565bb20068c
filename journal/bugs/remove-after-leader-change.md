# `cluster remove` refused a drained node after a leader change

**Found by** an independent test of the operator's procedures, twice, without a script.

**Cause.** A new leader of the system shard has no heartbeats. Shards then appear to have no leader, so the node "may still hold replicas".
A running node also appears stopped until its first heartbeat arrives.

**Fix.** `RemoveNode` first waits until every shard has reported, and the node has sent a heartbeat or been silent for 5 s.

**Test.** `TestRemovalAfterALeaderChangeWaitsForHeartbeats` fails without the fix.

**Cost.** While a shard has no leader, the refusal takes 10 s.
