# B14: a leader without new connections stopped its shards

**Found by** an independent test of network faults (`leader_without_new_connections_stalls_shards.py`, `leader_without_new_connections_is_not_relayed.py`).

**Symptom.** While established connections worked and new ones were refused, the first large write got 503 or 504. If the leader could not dial, so did all later writes of the shard.

**Cause.** Large messages have connections that open on first use. Heartbeats and probes succeeded on the established ones, so there was no election and no relay.

**Fix.** While its dials fail, a client for large messages uses the established connection for small ones (`rpc.ClientOptions.Fallback`), and keeps dialing. That covers appends, snapshots, commands, bulk reads and forwarded queries. A call moves only if it was never sent.

A handover was rejected: after a change of a firewall, every node can have the same fault.

**Test.** `lognode` `TestLargeMessagesUseEstablishedConnectionsIfNewOnesFail` failed before the fix.

**Cost.** During the fault, small messages wait behind large ones.

**Follow-up.** An independent test of the fix restarted a query node during the fault (`relay_needs_new_connection.py`). Followers could not relay for it, because a relay also dials on first use. Its fallback is now the connection for Raft messages, so it names its recipient as they do. `TestRelayUsesAnEstablishedConnectionIfNewOnesFail` failed before.
