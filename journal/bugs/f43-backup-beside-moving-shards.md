# F43: a backup failed while a cell was added

**Found by** an independent test of operator tools (`backup_fails_while_a_cell_is_added.py`).

**Symptom.** `backup create` exited with `every replica of shard=8 failed`.

**Cause.** It read the placement once, so it asked only the former replicas of a shard that had moved since.

**Fix.** After all replicas fail, it reads the placement again, and continues while that has an address that it has not asked.

**Test.** `TestCheckpointRequestFollowsMovedReplicas`.

**Cost.** One status read per failing shard.
