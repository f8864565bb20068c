# A11: copies of log disks acted before they were refused

## How it showed

Found by the independent tests of cluster procedures and of open leads. In `disk_copies_start_after_lost_reply.py`, copies voted under the
replica IDs of running nodes, which then discarded their disks. In `cloned_machines_overwrite_segments.py`, copies in an isolated network
reused job epochs, and their compactor overwrote segments.

## Cause

The wait for a rejection ended on a timeout of 1 s. It was also skipped when a retry read the process's own registration as the previous
one, and for a copy at an equal location. Nothing held back the writes of a process that could still be rejected.

## Fix

- The identity file records the node's location. At any other one, the node joins Raft only after five reads of its own registration. No
  timeout replaces them.
- The first registration that a process reads stays its predecessor across retries.
- Before it registers, a moved process asks the registered address. That detects an original that cannot reach the object store.
- At the recorded location the node joins Raft at once, because a restart must not need the object store. Its writes to the bucket wait for
  the five reads, and a compactor starts only after a log node has passed them.
- A rejection erases the recorded location, so a supervisor's restarts do not join Raft again.

## Test

`TestMovedCopyNeverJoinsRaft` (lost reply, slow store, outage at either side) and `TestCopyAtAnEqualLocationWritesNoSegment`.

## Cost and limits

After a restart, a server compacts and a replaced disk joins about 3 s later, and `logvec up` reopens that much later. A moved node, and a
node at its first start after the upgrade, needs the object store.

An original that is stopped, paused, or cut off from both the store and the copy cannot be told from one that has moved. An original that
runs `49a45f1` has no registration.

## Rejected

Marking the registration as released at a clean shutdown would save the 3 s. It would also let a copy take over during every restart of the
original.

## Resumed originals

An independent test of this fix showed that paused originals rejected the copies that had been confirmed meanwhile, and served the old state
(`paused_originals_reject_confirmed_copies.py`). A confirmed process never yielded. A confirmation is now a conditional write that increments
the registration's `generation`, and a process that reads a higher one exits. A restarted successor inherits it. `TestOriginalYieldsToAConfirmedSuccessor`
fails without that.

It costs one PUT per start. A resumed original runs until its next read of the registration. One that was cut off from both the store and the
copy also yields, although it may have acknowledged writes; they stay on its disks.

**A regression.** An independent test of the generations showed that a restarted node yielded to the late confirmation of its own killed predecessor (`delayed_confirmation_stops_restarted_node.py`).
Until its first write, a node now follows its predecessor's record. `TestLateConfirmationOfAKilledPredecessorRefusesNobody` fails without that.
