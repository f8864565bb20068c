# K4: two nodes discarded their latest disks after one start without them

**Found by** an independent test of the replicated log, by a model.

**Symptom.** Two of three nodes started once on empty directories, or on snapshots from before their disks were replaced. When their intact latest disks returned, both logged
`discarding local state`, and the shards never served again.

**Cause.** The wrong disk took a higher incarnation, and the third node recorded it from the first frame. It then rejected the latest disk, which discarded itself without asking whether a shard needed it.

**Fix.** A superseded disk is discarded only after `checkRedundancy` ([K6](k6-last-copy-in-quarantine.md)). Until then its replicas run, and it reports the reason `superseded`.
Two such nodes exclude each other with the scrub's repair intent, so they rejoin in turn.

A replica without a leader already polls its members. If a voter answers with the replica ID that the configuration names, the replica's node lowers its record to that voter's incarnation (`acceptReturnedDisk`).
The restart rule is unchanged. A replica ID belongs to one disk, the later disk has never acted under it, and no learner is promoted beside an older member of its node. So the voter has only restarted,
and the later disk's answers were those of an empty disk, which the rule allows. Only a poll counts, because it shows which disk is at the node's address now. A frame may be delayed.

**Rejected.** Giving the returned disk a new incarnation and keeping its replicas. Each member stores its incarnation, so every check of a message, a snapshot and a lost replica would change.
Accepting any incarnation that no configuration exceeds fails as soon as one other shard has replaced the node's replica.

**Tests.** `TestLatestDisksReturnAfterAStartOnEmptyOnes` (3 and 5 replicas, together and in turn), `TestLatestDisksReturnAfterAnotherGroupHasReplacedOne` and `TestSupersededDisksAreKeptWithoutAMajority` fail without the fix.

**A regression of the fix.** An independent test, by a model, restarted all four nodes when the disks returned. Every peer accepted a returned disk before its first frame, so none rejected it, and it was never replaced.
A shard that had promoted the empty disk kept that voter, and so had two replicas while the status showed three. Its leader now sends the rejection when the earlier disk answers for that member
(`TestAcceptedDiskIsReplacedIfAGroupHasAMemberOnTheLaterOne`).

**A missed case.** Disks that return in turn are [K31](k31-disks-return-in-turn.md).

**Cost.** A superseded disk rejoins no shard while one of its shards lacks a majority, or the marker is not writable. A returned disk that a peer still rejects is replaced once, by snapshots.
A node of `7af6b8b` accepts no returned disk, and discards its own. Poll replies have one more optional field.
