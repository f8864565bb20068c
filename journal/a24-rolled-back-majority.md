# A24: a rolled-back majority lost writes with status 200

**Found by** a review of the fault model, and reproduced by an independent test with `rolled_back_majority_loses_writes_silently.py`.

**Symptom.** Two of three disks, or the only one, returned to copies that were 8 s old. An added record was gone and a deleted one was back. `49a45f1` answered 503.

**Cause.** [The restart rule](restart-rule.md) asks only the other members' disks. If all holders of a write are rolled back, no disk has a trace of it.

**Fix.** Each log node uploads a commit record: per shard, the last applied entry of the current term, and the configuration. A start reads the records of all
nodes, and takes their maximum as one more answer to its poll. The vote floor is then above every log, so no leader is elected, and the replicas report the reason `rollback`.

- Unlike [the witnesses](rollback-witnesses.md), no acknowledgement depends on a record. Safety for a minority still rests on the poll alone.
- A record holds only committed entries, so it stops no shard that has an intact majority.
- Only an entry that was committed in its own term is recorded, because every log that ends at a later position contains such an entry.
- A node merges its earlier record before it uploads, so a rolled-back disk does not erase the evidence.
- The record moves to a new key after 120 uploads. Otherwise a versioned bucket would keep 170,000 versions per node and day.

**Tests.** `multiraft` `TestRollbackOfAMajorityStopsTheGroup` (1, 3 and 5 replicas) and `TestRollbackIsDetectedWhenTheObjectStoreReturns` fail if a start ignores the records.

**Cost.** Up to two small PUTs per second for each log node that applies entries, and one LIST and one GET per log node at a start. An unreachable store adds 3 s to a restart, and 0.5 s to a stop.
An operator who restores all log disks on purpose must delete `commits/`.

**What remains undetectable.** Let a majority acknowledge a write, and return to copies from just before it, while no upload that covers the write has reached the store.
Every disk and the store then have exactly the bytes that a power loss before the write would have left, and after that the cluster must resume. Only an upload
before each acknowledgement would separate the two, which puts the store on the path of a write. So the last 0.5 s before a crash, and the writes during a store outage, stay exposed.
By the same argument a start that cannot reach the store must continue, or a power loss would need the store. It checks the records once it can read them,
which finds the loss unless the new history has repeated the recorded term, stayed below the recorded position, or already truncated that index.

**A gap after each start.** An independent test of this fix showed that uploads wait about 3 s for [the registration](a11-disk-copies.md), so a clean stop in that time uploaded nothing
(`no_commit_record_after_restart.py`). A stop now waits up to 4 s for the permission to write. `node` `TestShutdownBeforeTheConfirmationUploadsACommitRecord` fails without that.
A crash in those 3 s still leaves their writes unrecorded. An earlier upload would let a copy that is about to be rejected record its own history, which would stop the original at its next start.
Delaying acknowledgements instead would add 3 s of unavailability to every restart of a majority. Neither was tried.

**An undecodable record.** An independent test of this fix pointed out that one such object below `commits/` failed the read of all records, so a node neither
checked nor uploaded any. It is now logged as an error and skipped (`TestRollbackIsDetectedBesideUndecodableObjects`). What only that object recorded is lost.
