# A24: no commit record covered the first 3 s after a start

**Found by** an independent test of [the commit records](a24-rolled-back-majority.md), by a model. It was documented as a limit.

**Symptom.** All voters restarted, acknowledged a write, crashed within 3 s and returned to earlier copies. The shard served without the write.

**Cause.** A process may write to the bucket only after [its registration](a11-disk-copies.md) is confirmed, which takes 2.5 s, or 7 s after a slow request. Acknowledgements did not wait for that.

**Fix.** Each frame says whether its node has uploaded a record since its start. While neither the leader nor another live voter has, a result waits for the leader's first upload.
The wait starts when the node has read its stored record, so a start without the store has none. It ends after 8 s, because the store then has an outage. Reads do not wait.
It also covers a rolling restart of all voters within those seconds. A node of `7af6b8b` sets no flag, and counts as recording.

**Rejected.** Delaying the confirmation of replicas would stop reads too, and lengthen the time in which a second restart stops a shard. An upload before the confirmation would let a copy that is about to be rejected stop its original.

**Test.** `TestRollbackOfAWriteJustAfterAStartIsDetected` got 200 without the fix, with one and with three replicas. Its rolling case did in two of three runs.

**Cost.** Seconds from the start of all servers after `kill -9`, three times each, on four cores of a shared machine:

| Servers | First read, before and after | First write, before | First write, after |
|---|---|---|---|
| 1 | 0.21 to 0.27 | 0.21 to 0.28 | 2.60 to 2.62 |
| 3 | 0.89 to 1.20 | 1.11 to 1.19 | 2.60 to 2.70 |

A rolling restart of three nodes within 2 s paused writes once, for 1.6 s, and failed none. The restart of a minority costs nothing.

## An outage of the store stays open

No write path and no check at a start can close it while two promises hold: writes are acknowledged during an outage of the store, and a cluster of servers resumes by itself after a power loss of all of them.

Take two runs that are equal until time T, at which all disks are copied. In the first, all servers lose power at T. In the second, the store becomes unreachable at T, a write is acknowledged, and then all servers lose power and return to the copies.
In both, the servers start at the same later time with a reachable store. The disks are equal by construction, whatever the write path stored on them. The store is equal, because it received nothing after T. No memory has survived, and Chroma's clients keep no evidence.
So the cluster acts alike in both runs. It must resume in the first, and so it serves without the write in the second.

"A restarted majority waits unless it can show that its records were current" does not escape this. Only a clean stop can show that, so every power loss would need the operator.
A note on the disks that the uploads are failing is missing from a copy that precedes the outage. The other way out is to refuse writes once the last upload is too old, which `--commit-record-sync` does with a limit of zero. Neither was built.
