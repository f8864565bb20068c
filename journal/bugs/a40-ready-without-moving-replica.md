# A40: a server with a new disk was ready although a shard lacked its replica

**Found by** an independent test of operator tools (`emptied_server_is_ready_during_a_move.py`, `replaced_server_returns_empty_and_is_ready.py`).

**Symptom.** While a shard moved to a fourth server, two disks were replaced one at a time, each with `/readyz` at 200 on all servers. That shard lost its majority for good.
If the first replacement outlasted `--replacement-delay`, all shards did.

**Cause.** Readiness covered the node's replicas and the shards placed on it. A replica that was moving away when its disk was lost is in neither set.
[The fix of A4](a4-readiness.md) handled that only for a node without a cell. The receiving server stays ready on purpose.

**Fix.** Before it is first ready, a node checks the leaders' reports of each shard in which it is no voter. It waits while one names it as a voter, or has fewer voters than its target.
A start with the earlier disk checks that too, because the disk may be an earlier copy. It skips shards without a leader or with a dead target, so that
an outage of one cell keeps no restarted server of another out of the load balancer.

**Test.** `lognode` `TestNodeWithAnEmptyDiskIsNotReadyUntilItsFormerShardHasMoved` fails without the fix. Both scripts failed before it, and pass with it.

**Cost.** A node that lacks a replica of some shard is ready up to two heartbeats later, and later still while another node's lost disk is refilled.
A node with a new disk is not ready while any shard has no leader.

**Rejected.** Keeping the lost voter in the configuration until its successor votes. The target can still change after that voter's removal, and leaders of earlier releases remove it.

**A second restart.** An independent test of the fix restarted the emptied server and then paused a leader, which ended the wait (`restarted_emptied_server_is_ready_after_election.py`).
The checkpoint now records the loss until the node is first ready, in an optional field. A node that has begun to wait for a shard also continues through an election.
The test fails without that field.

**A rolled-back disk.** A copy from after the first readiness has no record of a loss. Scripts did not reach that state, because the lost replica must be newer than the copy and be moving away.
`TestRolledBackNodeIsNotReadyWhileAShardWithADeadTargetLacksItsVoter` moves replicas away, back and away again, and found the node ready beside a shard with two voters.
Every start now also waits for a shard without a leader or with a dead target if the shard, or one of its voters, is in the node's cell, or if the node has no cell.
That leaves a shard that is moving to another cell and has no leader, whose voters nobody reports. Its replicas poll all members every 0.6 s, and a node that finds itself as a voter
without that replica records the loss (`TestPollOfAGroupWithoutALeaderRevealsALostVoter`). If the lost voter was removed before that, the node is ready, and `cluster status` shows the shard without a leader.

**A shard without a leader in another cell.** `TestRolledBackNodeIsNotReadyWhileALeaderlessShardOfAnotherCellLacksItsVoter` reached that last case, and found the node ready in 4 of 4 runs.
The evidence that survives is in the commit records, which every start reads. Their newest configuration now replaces the missing leader's report: the node waits if it names the node, or has
fewer voters than the target. For a shard with a leader, too few voters and a dead target, it waits if its own record has that shard. It also waits for both kinds while its record is unread.
The test's control shows that the outage of a cell with complete shards still delays no restart elsewhere.

Waiting for every shard without a leader would need no records, but lets one cell's outage keep all restarted servers out of the load balancer.
The records have the limit of [A24](a24-rolled-back-majority.md): they lack a move to the node that lies wholly within an outage of the object store, if no replica of the shard has uploaded since.
