# A22: nothing noticed damage on a running node

**Found by** a review of the recovery design, and reproduced by an independent test with `latent_damage_and_one_lost_disk_end_shards.py`.

**Symptom.** Bits flipped in one node's checkpoint tables, and the node stayed ready. When another node got an empty disk 30 s later, all shards ended, although one replica was intact.

**Cause.** Only a start verified the disk. The damaged node first read its tables to send snapshots, and discarded its state while the other node was still a learner. The WAL had the same gap.

**Fix.** Two background tasks verify the checkpoint tables and the WAL files continuously. They evict the cached pages first, so that they read the disk.
A node that finds damage this way rejoins only while its shards have a live majority without it. Otherwise the scrub itself would turn unread damage into an outage, or discard an only replica.

**Tests.** `multiraft` `TestRunningNodeRepairsDamageBeforeAnotherDiskIsLost` and `TestScrubKeepsADamagedReplicaThatAQuorumNeeds` failed before the fix.

**Cost.** Up to 8 MiB/s of disk reads per log node. An idle node reads its few files once per 10 s.

**Limits.** Damage and the loss of another disk within one pass are still a lost majority. A pass takes 10 s plus 1 s per 4 MiB. Pebble's manifest is verified only at a start, the only time that it is read.

**A regression.** An independent test of this fix showed that nodes that started together scrub in phase. Two damaged ones each counted on the other, and discarded their state at once
(`simultaneous_scrubs_end_all_shards.py`). A node now announces its intent and then asks its peers for theirs, so at most one proceeds. `TestNodesThatFindDamageTogetherRepairItInTurn` fails without that.

**A second regression.** The same test showed that a peer with a full disk counted as a live voter, so the discard ended the quorum (`scrub_discards_beside_full_disk.py`).
A voter now counts only if it can store a vote. `TestScrubKeepsADamagedReplicaBesideAFullDisk` fails without that.
The check after [a read error](b25-read-error-at-start.md) had the same mistake, because a full follower still answers heartbeats. It now asks every log node for the state of its disk,
with a new RPC that earlier releases pass (`lognode` `TestReadErrorKeepsTheStateBesideAFullDisk`). A node with a permanent read error therefore exits while any log disk is full.

**A third regression.** A review of the code suspected that an unconfirmed replica counts as a live voter. It did, because any frame of its node counted, and so did a replica that was partitioned from its leader.
The discard then ended the quorum until the other fault was over. The damaged node now polls its peers, and counts only replicas that hear a leader. Earlier releases do not report that, and still count.
With five processes, a read got 503 before the fix, and 200 in three of three runs after it.
`TestScrubKeepsADamagedReplicaBesideAnUnconfirmedOne` and `TestScrubKeepsADamagedReplicaBesideOneThatIsPartitionedFromTheLeader` fail without that. It costs one poll per peer and pass on a damaged node.

**A lagging peer.** An independent test of operator tools returned a peer with a backlog on a slow link (`scrub_discards_beside_lagging_peer.py`). The damaged node discarded
its state at once, and a third of the writes failed. A voter now counts only if it has the entries that were committed when the check began
(`TestScrubKeepsADamagedReplicaBesideALaggingOne`). While a peer stays over a second behind, the repair waits.

**Partitioned followers, and an outage of the object store.** Two independent tests suspected these from the code, and simulated clusters confirmed both.

- A damaged leader counted two followers that heard it, but not each other. After its discard they could elect no leader. A poll reply now names the peers that its node does not hear,
  and one voter must be connected to a majority without the damaged node (`TestScrubKeepsADamagedLeaderWhoseFollowersArePartitioned`). Earlier releases name none, so a partition between two of them is not seen.
- A rejoin writes the node's marker, and answers no poll before that. A discard during an outage therefore removed a working replica until the store returned.
  The node now first rewrites its marker unchanged, which also fails for a full bucket (`TestScrubKeepsADamagedReplicaWhileTheMarkerIsNotWritable`). That costs a damaged node one GET and one PUT per pass.
  Damage that stops the replicas, such as a read error in a request, still causes a discard without this check.

**A slow disk.** A peer also reports entries that it has not synced, so one with syncs of 0.9 s counted, and writes got 503 (`scrub_discards_beside_slow_disk.py`).
Poll replies now have the median sync duration (`TestScrubKeepsADamagedReplicaBesideASlowDisk`).
Two voters with a round trip of 700 ms also counted, and then elected no leader (`scrub_discards_beside_distant_peer.py`). The limit is now 300 ms (`TestScrubKeepsADamagedLeaderWhoseFollowersAreTooDistantForAnElection`).

An independent test of operator tools showed that the median of an idle node is 0 (`scrub_discards_beside_idle_slow_disk.py`). The damaged node now has each peer time the sync
of a WAL record without effect, which every release ignores. `TestScrubKeepsADamagedReplicaBesideAnIdleSlowDisk` fails without that. It costs one RPC and one sync per peer and pass, only after damage.
