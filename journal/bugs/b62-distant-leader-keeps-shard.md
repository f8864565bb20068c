# B62: a leader that no placement map reaches keeps its shard

It ended when nodes began to [report their own faults](../decisions/node-faults.md). Each probe now carries the delay of its sender, which is the report that the last attempt below lacked.

**Found by** an independent test of operator tools (`distant_leader_is_never_relieved.py`), in 3 of about 60 trials.

**Symptom.** A node with a round trip of 800 ms kept a shard, and its drain timed out.

**Cause.** Heartbeats are pipelined, so a leader survives any round trip unless the onset of the delay causes an election timeout. A call fails after 750 ms of silence, so the node could neither report its delay nor
receive the map that would relieve it. A delay that grows over a second avoids the election timeout (`gradually_distant_leader_is_never_relieved.py`).
In one run the node led the system shard itself, had the map, and still kept that shard. That run was not traced.

**Tried, and undone.** With `db51d77`, a node without a peer within 600 ms stepped down if the other voters accepted leadership. Both scripts passed.
An independent test then showed a worse bug (`distant_leader_steps_down_without_successor.py`): where the other voters were distant from each other too, no election succeeded.
Shards that had committed every write answered 503 for as long as the delay lasted. A safe rule needs a follower's report that a majority is near it.

A longer timeout for calls was rejected, because it delays the failover from a paused node.
The rule also missed two nodes behind one slow link, whose shards answered 503 or 504 at a round trip of 1.6 s (`distant_zone_keeps_leaderships.py`).
