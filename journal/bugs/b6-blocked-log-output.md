# B6: a blocked log line stopped a node's shards

**Found by** an independent test of the replicated log, with `stalled_disk_with_log_output_stops_shards.py`.

**Symptom.** While one node's standard error was on a stalled disk or pipe, a third of the collections got 503, although their shards had new leaders.

**Cause.** The Raft loop wrote log lines synchronously. Only that loop ends a leadership, so the node still answered pings and probes as the leader, and no client left it.

**Fix.**

1. The logger writes through one bounded queue, and reports how many lines it dropped. An exit waits 2 s for that queue, and 2 s for its error message.
2. A node whose loop has not ticked for 1.2 s answers as a follower. That covers other blocks, such as a stalled WAL read, and reads without a quorum round.
3. After 0.5 s without a reply, the client asks the other replicas for a leader of a later term. If there is one, the attempt ends like a lost reply, so a write stays ambiguous.

A plain timeout per attempt was rejected: it would send a slow leader every request twice. The first version also restarted a bulk read at each election, which [starved it on a busy machine](n1-first-count-after-large-writes.md).

**Tests.** `TestLoggerDoesNotWaitForStandardError` and `lognode` `TestNodeWithABlockedRaftLoopStopsServing` failed before the fix.

**Cost.** One timer and context per log request. A crash loses the log lines that are still queued.
