# B42: founders did not find the system shard after a restart

**Found by** an independent test of operator procedures (`founders_lose_system_shard_after_restart.py`). `e462288` fails too.

**Symptom.** A founder's drain or downtime moved the system shard to a cell of added nodes. After a later restart no founder became ready, and
`cluster status` found no leader.

**Cause.** The placement map is only in memory. A restarted node knew only its seeds and the members of its own shards, none of which had the system shard.

**Fix.** Replicas of the system shard announce themselves to their seeds while they lack a map or a leader. Its leader announces itself to log nodes
that miss heartbeats, which covers nodes with other seeds. A node without a map adds the announced addresses to the system shard's route.

**Test.** `TestClusterRestartsAfterTheSystemShardHasLeftTheFounders`.

**Cost.** One new RPC method, which earlier releases refuse without effect. The system shard's leader makes one local read per second, and one connection attempt
per second and silent log node, at most 16.

**Tried.** Periodic announcements in a healthy cluster passed the script, but failed `TestIdleTrafficStaysWithinTheCell`.
Storing the map was rejected, because it would not help after an address change or on an empty disk.
