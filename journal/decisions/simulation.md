# Whole-cluster simulation

## Problem

The unit tests inject faults into one layer, over fakes of the others. Real processes cover all layers, but
reach a given pair of durable steps only by luck and take seconds per fault.

## Design

| Choice | Alternative | Why |
|---|---|---|
| Production roles in a `testing/synctest` bubble | A deterministic single-threaded scheduler | That needs every role rewritten as an event loop, and excludes Pebble and the HTTP server. The price: a seed repeats a scenario, not an execution. Failures print their full log, and that was enough for each one so far |
| One process per seed | Subtests in one process | A panic or a stopped clock in any goroutine would end the run without naming its seed. Starting the process takes about 10 ms of CPU time |
| A crash mutes the process and clones its disk inside the interrupted call | Isolate the node, then clone | The crash lands exactly between two durable steps, also during recovery, and bytes already sent still arrive |
| Each seed draws 2 to 16 kinds of fault | All kinds in every seed | Frequent crashes would mask faults that need a few healthy seconds, such as a rollback |
| A history on four IDs, plus one modelled writer on up to 120 | The history alone | Four IDs give conflicts, but hardly a split or a tombstone above an older segment |

The target was 0.3 s of CPU time per seed. It is 0.45 to 0.85 s, on a shared machine with a load average around 100.
The profile is flat: allocation and stack growth, RPC, Raft ticks and Pebble's flushes, with nothing above 5% by itself.
`GOGC=400` measured 3% and 25% less in two pairs of runs. The race detector costs eight times as much.

## Findings

1. **A power loss during a restart could make a node discard an intact disk** (1 of 400 seeds). Pebble creates a
   manifest and the marker file that names it, and syncs the directory only afterwards. If the marker alone survives,
   the store does not open, which counts as corruption. In that seed a second node had lost its disk, and the shard
   never recovered. File systems that keep directory operations in order do not have the problem, but POSIX does
   not promise that. `checkpointFS` now syncs the directory before and after it creates a marker file.
   Test: `TestCheckpointSurvivesPowerLossAtEveryStepOfARestart`.
2. **The checks missed that bug unless a second disk was lost**, because the peers restore a discarded replica.
   Discarding an undamaged disk is now a violation by itself. That check also catches most of the missing syncs in
   [mutation-checks.md](../measurements/mutation-checks.md).
3. **Pebble retries the compaction of a corrupt table without a delay** (about 1 seed in 1,000). The node closes the store
   after the first error, so a real node spins only until its requests in flight end. In the bubble the loop stopped
   virtual time, and the close never finished. The simulated disk now lets time pass after 1,000 table operations at one instant.
   Five seeds that had hung then passed 24 runs each; the loop was reached 38 times.
4. Twice the simulation itself was wrong: it drained two nodes while a third was destroyed but not yet declared dead,
   which left too few nodes. It now resumes drained nodes in that case. The cluster does not do that by itself.

The first version modelled `kill -9` as a power loss that keeps every block. That makes the page cache durable, and
so cannot detect a missing sync during recovery. A kill now leaves the data unsynced for a later power loss.

## Runs

| Code | Seeds | Failures |
|---|---|---|
| Before the fix of finding 1 | About 3,500, some of them repeated | Findings 1 and 4 |
| After it, one machine | 3,000 | 3 hangs (finding 3) |
| After it, separate machines | 5,000 in complete ranges, and parts of four more ranges | 5 hangs, all with the stack of finding 3 |
| After the fix of finding 3 | 1,500 | None |
| `4a9b111`, seeds from 2,000,000 | 10,000 | None, in 2.6 million checked operations |
| `9129af6`, seeds from 3,000,000 | 10,240 | One, in the simulation itself: see below |

The 9,500 counted seeds after the first fix checked 2.5 million operations, at 0.67 s of CPU time per seed.
In seed 3001042 a node found its flipped bit 50 ms before the cluster was stopped, and so had no checkpoint to compare. The comparison
already skipped that node while the bit was unread, and now does so for both states. The seed failed 5 of 60 runs before, and none of 60 after.
No run had a wrong answer or a history that was not linearizable.

## A crash of the race detector

`internal/backup` died with SIGSEGV in 4 of about 55 runs under `-race` on Go 1.26.8, always below `runtime.(*timer).unlockAndRun`. That function
uses one race context for all timers of a synctest bubble. A goroutine that selects on a timer which is already due runs it on its own thread, so two
threads can use the context at once. The compactors' `NewTimer(0)` made that likely, but any overdue ticker can do it, so removing those timers
would only make it rarer. Go 1.27 uses the processor's context instead: the unchanged tests passed 75 of 75 runs on 1.27.3, which `make test-go` now
selects for the race detector. The product still builds with 1.26, and the other stages test that build.

## Limits

- The in-memory disk undoes every unsynced removal, tears writes only at 4 KiB, and has no misdirected writes.
- A failed upload of a node's marker can arrive after a newer one, and is repaired only by the node's next request. A rollback
  in that state is exposed only by the peers, so the simulation does not combine the two.
- Collections have at most 120 records, and about one seed in a hundred has a mapped segment.
