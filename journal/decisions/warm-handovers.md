# Warm handovers

## Problem

On nine servers of `8c53c575`, a restart of each zone in turn failed 1.3% of the queries, although no process used half of its cores.
A stopping server gave all its shards away at once, to peers that had neither their views nor their segments. It got them all back 2 s after its start, with an empty memory cache.
The planner's warm-up covered only collections with 10 queries per second, which get a small part of the traffic.

## Design

| Question | Options | Choice |
|---|---|---|
| Who returns a shard to a node that has restarted or paused? | Raft, to the preferred leader; or the planner | The planner. It adopts every elected leader, so a return is an ordinary handover |
| Who knows when the successor is warm? | The planner, from a new field in the map and reports; or the leader | The leader. It has the list of recent views, and one call tells it that they are loaded. No replicated state is needed |
| How does a stopping server choose successors? | By itself, to each standby; or through the planner | The planner, which knows the loads. The reply to its heartbeat says whether any shard can still move |
| Which replicas fill their disks? | All three; or the leader and one standby | One standby. The third replica would double the downloads again |
