# Membership: heartbeats as soft state

## Problem

Query nodes need the list of their peers, and the placement controller needs to know which log nodes are
alive. With 200 nodes, a Raft entry per heartbeat would be 200 fsynced entries a second on an idle cluster.

## Decision

A heartbeat is a `ReadHint` of the membership machine, which records it in unreplicated memory on the leader.
Only joins, departures and moves are commands. The reply is empty unless the sender's version is old, and a
changed list is encoded once for all nodes. Gossip was not built: the placement needs one decision maker anyway.

Soft state is lost with the leader, so silence is counted only from the moment the current leader began to
listen, and again after a pause of the leader itself. Otherwise an outage of the system shard would end with
every node expired. The price was that a leader change restarted the replacement delay, until [that was fixed](../bugs/c22-replacement-delay-restarts.md).

Clients do not route by the placement. They probe a shard's replicas, so the system shard is on no request's path.

## Measurement

`BenchmarkHeartbeats` in `internal/lognode`: three log nodes with four Raft groups, and query-node members
with their own TLS connections and four statistics each, all in one process on a shared machine. Two runs of 8 s:

| Query nodes | CPU of the whole process, share of one core |
|---|---|
| 0 | 7.4%, 7.1% |
| 200 | 21.9%, 22.8% |

A node adds 0.08% of a core, its own side included. A test checks that steady heartbeats of 200 nodes cause
no command and no reply bytes.

## Placement

The planner is greedy and deterministic: evacuate inactive nodes, then make the move that most improves zone
diversity or replica balance. Preferred leaders are balanced along chains of shards, because two nodes whose
counts differ by two need not share a shard. Growing from 3 to 6 nodes with 12 shards moves 18 replicas, the minimum.
