# B37: a leader of `49a45f1` cannot add a replica on an upgraded node

**Open.** Found by a test of replacements in a mixed cluster (`replacement_in_mixed_cluster.py`). [The restart rule](restart-rule.md) had predicted it.

**Symptom.** One of four log nodes is upgraded, and another fails for good. A move to the upgraded node stalls while `49a45f1` leads the shard.
After a restart that node is not ready, because it lacks a replica that is placed on it.

**Cause.** Only the process that a learner's entry names may create the replica. Entries of `49a45f1` name none, so `checkSnapshot` refuses the snapshot.

**Why it stays.** These options were rejected by reasoning. None was built.

| Option | Why not |
|---|---|
| Accept a learner that names no process | A node could create the replica, acknowledge entries as a voter, be rolled back, and create it again from a stale leader's snapshot. It would then vote without those entries |
| Accept it as unconfirmed, so that it polls | The poll replies of `49a45f1` have no term and no log position, and all other members may run that release |
| Transfer the leadership, or select another node | Here no voter of the shard is upgraded, and no other node is left |
| Report the node as ready | The operator would restart the next node while the shard has only two running replicas |

`docs/upgrade.md` states the limit.
