# Q14: a killed backup or export stopped all slot moves

**Found by** an independent test of the operator's tools and an independent review, both by a model.

**Symptom.** After SIGKILL of `backup create`, `cluster reshard` waited for 30 minutes, and the open holds delayed every purge. After that of `export` it waited for 3 hours.

**Cause.** Moves waited for every unfinished entry of the registry. A backup's had only its timeout, and an export's lease is long, so that a paused export keeps its blobs.

**Fix.** `backup create` renews a lease as an export does. The leader reports the entries without a renewal for 20 s, and moves ignore those. Their blobs stay for the whole lease.
A backup that resumes after a move starts again, as it did before.

**Test.** `TestKilledCommandStopsSlotMovesBrieflyAndHoldsBlobsForItsLease` fails without the fix.

**Cost and limits.** A manual backup reads the system shard once a second. With the default `--purge-age`, a killed one still holds blobs for 30 minutes, for which the purge has room.
An election of the system shard restarts the 20 s.

## A large fork tree

All forks of a collection share its slot, and the copy of a slot is one command. With 3,500 forks of a partitioned collection their manifests exceeded 47 MiB, so every attempt was aborted, and `cluster reshard` did not end.

From 4 MiB on, the manifests of a copy are now one zstd stream, in which a fork costs only its difference from the previous one. The target also stores them that way until the move is decided.
The timeout of a copy above 16 MiB doubles at each abort, instead of after 16. `TestCopyOfAForkTreeIsFarSmallerThanItsManifests` fails without the compression.

On one server, the script's resharding ended after 6 aborted copies, and the slowest write to that collection took 7.7 s. The target still decodes every manifest while it applies the command.
A copy in several commands was not tried. It would also move a slot whose forks have all been rewritten, and have millions of distinct segments.
With three replicas on four shared cores and 700 forks of about 3,500 segments, an independent test by a model measured 15 to 107 s for a resharding. It had no control with few forks.

`TestKnownIssueSlotWithManyDistinctSegmentsCannotMove` shows the open case with a limit of 8 KiB per command. A segment with its own blob takes 79 bytes of that copy, so about 600,000 reach 47 MiB, and somewhat more once their manifests are compressed.
The list of blobs is not compressed. Compressing it would only raise that count.
