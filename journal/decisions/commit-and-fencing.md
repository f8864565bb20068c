# Commit, fencing and log garbage collection

## Problem

A compactor publishes a segment list and a covered offset, the log then drops the covered records, and later something
deletes the replaced objects. A compactor can pause for any time between any two of those steps.

## What production systems do

This summarizes the project's survey of prior art, which read the sources named here. They were not opened again for this entry.

| System | Commit | Fence | Log and object collection | Source |
|---|---|---|---|---|
| Chroma | A SQL transaction, conditional on the previous version. The log's cursor moves afterwards, and the scheduler repairs a crash in between | None: the first commit on a base version wins | The log is kept from the oldest retained version. Object collection selects by grouping the whole collections table | `chroma-core/chroma`: `go/pkg/sysdb/coordinator/table_catalog.go`, `rust/wal3/README.md`, `rust/garbage_collector/` |
| SlateDB | Create manifest N+1 if absent | Epochs in the manifest. Deleting old manifests made their names free again, which needed a durable boundary | By age and references, with bounded clock skew | `slatedb/slatedb`: `rfcs/0001`, `0026`, `0029` |
| Neon | Upload an index whose key ends in a generation | Generations from the control plane; owners never share a key | A queue validates the generation before each deletion. Publishing a truncation offset counts as one | `neondatabase/neon`: `docs/rfcs/025-generation-numbers.md` |
| Milvus | A coordinator checks that the inputs are live, then records the outputs | A term per channel | A shared channel is truncated at its oldest flush checkpoint. Objects go by age, in periodic passes | `milvus-io/milvus`: `internal/datacoord/meta.go`, `configs/milvus.yaml` |
| raft-engine | | | Many logs share files. Small old logs are copied forward, and large ones are asked to compact | `tikv/raft-engine`: `src/purge.rs` |

Their bugs cluster where two stores must agree: a cursor that advanced after a failed upload (Neon 12043, Milvus 42149), a
fence that collection removed (SlateDB 1657), an upload deleted by age before its commit (SlateDB RFC 29), a dirty marker
without its append (Chroma 5476), and a read below the log's start that returned later records (Chroma 4597).

## This design

The commit is an entry in the Raft log that holds the collection's records. Version, covered offset, retention, fence and
deletion queue change in one `Apply`, so there is no second store and nothing to repair. From Neon it takes epochs in keys and a
deletion queue; the queue needs no validation, because only a replicated commit or revocation adds to it. From raft-engine it takes
the request to compact (`ReclaimIndex`). The dirty set is the tail index itself. The cost is that manifests live in the log
nodes' memory (310 to 392 bytes per idle collection, measured at 3 million), and that a backup must include them.

Decisions made while building it:

- **Plan on the leader, validate in `Apply`.** Choosing work inside `Apply` would make every queue and every flag part of the
  replicated state. Instead a read returns a plan and the command carries it. `TestReplicasAgreeDespiteConfigAndRestarts`
  replays histories on a replica with other flags that restarts at random, and compares results and checkpoints byte for byte.
  Two compactors can propose the same plan; the second gets an empty job, which costs one entry.
- **Claims instead of comparing inputs at commit.** Only the task that claims an entry can remove it, so a job stores one range per
  collection, not its input list. The commit still validates the whole resulting manifest.
- **A split moves no data.** The commit lists every segment once per new partition. Every entry then belongs to exactly one
  partition, and a job planned before the split is expanded in the same way when it commits.
- **Deletion waits for older merges.** A merge reads segments that it does not claim. With no deletion delay another merge could
  remove them under it. That would be safe, but would fail the job, so the queue waits for jobs older than the entry.

## The checks can fail

Each check was removed in turn.

| Removed | Caught by, among others |
|---|---|
| Revocation ends the epoch | `TestStaleCompactorIsFenced`, `TestFirstOfCommitAndRevokeEndsJob` |
| The truncation bound (off by one entry) | `TestRandomHistoryMatchesModel`, `TestFailedUploadsAdvanceNothing` |
| The sweep spares running jobs | `TestSweepDeletesOnlyBlobsOfEndedJobs`, `TestRandomHistoryMatchesModel` |
| Manifest validation at commit | `TestCommitRejectsOnlyInvalidTasks` |
| Resolution against uncommitted flushes | `TestParallelFlushesResolveAgainstUncommittedRanges`, `TestRandomHistoryMatchesModel` |

## Cost of the state machine

The machine was shared, with a load of 5 to 57 on 32 cores.

A pack commit holds the shard's lock. `BenchmarkScheduling` measures `Apply` per flushed collection, including its share of
acquisitions and merges. It was 13.7, 14.1 and 14.3 us; CBOR maps for tasks and repeated decoding of manifests dominated. With
hand-encoded task lists and one decode per commit it is 5.7, 5.9 and 5.5 us (alternating runs; the two changes were not timed
separately). A full pack of 2,048 collections therefore still holds the lock for several milliseconds.

The same 10,000 active collections beside more idle ones, in one shard:

| Collections | `Apply` per flush, first two runs | Third run, busier machine |
|---|---|---|
| 30,000 | 5.4 and 5.6 us | 7.7 us |
| 300,000 | 6.3 and 6.6 us | 9.2 us |
| 3 million | 9.2 and 9.2 us | 12.8 us |

That is 1.7 times, not the 1.2 aimed for. No code visits idle collections, and the queues hold none of them. The likely causes are
cache and TLB misses and a larger heap to mark; they were not isolated. Loading 3 million collections into one shard took 14 to 25 s on
one core, much of it in hash-map probes and other scattered reads. Shards load in parallel.
