# A4: a node was ready without its replicas

## How it showed

Found by the independent tests of cluster procedures, of the log and of open leads. In `server_public_readyz_ignores_log.py` and
`public_readyz_ignores_replicas.py`, disks were replaced one at a time, each after `/readyz` on the public port. Every collection became
unavailable. In `draining_node_is_ready_with_unconfirmed_replicas.py`, a node with 9 unconfirmed replicas was ready.

## Cause

A server gave its gateway only the query role's readiness. A log node checked only the shards that the placement assigns to it, although it
votes in others until they have moved.

## Fix

A log node checks all its replicas. Both ports of a server use one condition, which includes that the log node has been ready since it
opened its state, and that no replica has left Raft since.

A draining node that starts with an empty disk is ready only when no move is pending (`TestDrainingNodeWithAnEmptyDiskIsNotReady`).

## Test

`TestDisksCanBeReplacedAsSoonAsThePublicPortIsReady`, `TestServersStayReadyWhileTheyReplaceADeadOne` and
`TestDrainingNodeWithUnconfirmedReplicasIsNotReady`.

## Cost and limits

A restarted server returns to the load balancer only when its replicas have caught up. If another member of one of its shards is down, it
stays out until that has returned or is replaced. Readiness describes one node, so every node must be ready before the next one stops.

## Rejected

Forwarding the log node's own condition. That is false on all healthy servers during an election, and while they take over a dead node's
replicas.

## A race at the start

`TestDrainingNodeWithUnconfirmedReplicasIsNotReady` failed in 4 of 1,896 runs on a busy machine. `IsReady` looked for recovering replicas in the host's list, which is empty until all have started,
and for an empty disk in the node's list, which grows as each starts. In between, a draining node passed both checks. Both now use one reading of the host's list.
