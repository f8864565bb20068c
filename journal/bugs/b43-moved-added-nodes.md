# B43: two added nodes did not find each other at new addresses

**Found by** an independent test of operator procedures (`added_nodes_wait_for_old_addresses.py`).

**Symptom.** Two added nodes replicated the system shard. After all nodes had restarted at new addresses, none became ready.

**Cause.** [The search for moved nodes](b19-changed-addresses.md) asked each seed only for its own name, and neither node was a seed.

**Fix.** A node that has no map or waits for a member [announces](b42-system-shard-outside-the-seeds.md) its address to its seeds. The reply has the
announced addresses of the members that it waits for. As before, an address is used only if that name answers there, and not at its old address.

**Test.** `TestClusterRestartsAfterTheSystemShardHasLeftTheFounders`, with new addresses for the added nodes.

**Cost and limit.** One more call per seed and second during that wait. Two moved replicas of the system shard need a running seed in common,
unless one is a seed of the other.

## Follow-up: seeds that keep running

**Found by** an independent test of the fix (`running_nodes_lose_moved_system_shard.py`).

**Symptom.** Only the system shard's cell restarted at new addresses. It elected a leader, but its shards got 503, and the healthy seeds were later marked dead.

**Cause.** A node ignored announcements once it had any map, although only the moved shard could correct that map.

**Fix.** It also adds them to the route after 3 s without a successful heartbeat. Adding them always was rejected, because `ReadEveryReplica` would then require an answer from a node that has just lost its replica.

**Test.** `TestRunningSeedsFindTheSystemShardAtNewAddresses`.

**Cost.** No further request.
