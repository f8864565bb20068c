# Mutation checks

A fault test that passes proves little until it has been seen to fail. `make test-mutations` removes one safety
mechanism at a time and requires a failure of the simulation alone, without the unit tests.

Each mutation is a text replacement that `go test -overlay` applies, so the source tree never changes and production
code has no switch for it. A replacement that no longer matches fails the check instead of passing it silently.

## Results

Seeds ran in order from 1, several at once, until three had failed. The rates are therefore rough.

| Removed | How | Failing runs | Reported as |
|---|---|---|---|
| **Epoch check** | A revoked job may commit | 3 of 60 | A manifest refers to a deleted blob |
| **fsync** | The WAL writer skips `fdatasync` | 10 of 16 | An undamaged disk is discarded; a shard never recovers |
| **Read barrier** | The leader answers without ReadIndex | 3 of 312 | Not linearizable; a get differs from the model |
| **Retry deduplication** | The result table finds nothing | 3 of 95 | Not linearizable |
| **Tombstone rule** | Every merge drops its tombstones | 10 of 13 | A get differs from the model; not linearizable |
| **Truncation bound** | A checkpoint retains no uncompacted entry | 9 of 20 | The backlog never drains |
| Sync before acknowledgment | A follower acknowledges before its sync | 3 of 39 | An undamaged disk is discarded |
| Sync before checkpoint | A checkpoint may be ahead of the WAL | 2 of 600 | The same |
| Directory sync | A new WAL file's name is not synced | 9 of 14 | The same |
| Sync during recovery | Recovery trusts the page cache | 3 of 165 | The same |
| New incarnation | An emptied node keeps its replica IDs | 6 of 28 | The node never becomes ready |
| Barrier after arrival | A query shares a barrier that was already sent | 3 of 56 | Not linearizable |
| Running-job check of the sweep | An uncommitted upload counts as an orphan | 8 of 58 | A manifest refers to a deleted blob |
| Deletion lock | A locked target admits writes | 3 of 935 | Not linearizable |
| Orphan sweep | Late uploads are never reported | 5 of 69 | A key has leaked |

The rows come from successive versions of the simulation, which differ in their mix of faults.

## What they showed

- Without the fsync no client sees a lost write. After a power loss the marker exposes the missing batches, every
  node discards its state, and the shard stops. That is the designed failure, and why convergence is a check.
- "Sync before checkpoint" first survived 200 seeds. The node saw a checkpoint ahead of its WAL, discarded its disk
  and was restored by its peers, so no client noticed. The check that an undamaged disk is never discarded catches it.
- The read barrier is the weakest of the six: a deposed leader steps down about when its successor is elected, so
  the stale window is short. An earlier version, without dense and long timings, caught it in 3 of 89 runs. A paused
  leader has a long window, but goroutines cannot be paused; a `multiraft` test holds the Raft loop instead.
- **Not in the list:** without the command deadline the simulation had not failed when the run was stopped, after
  about 330 seeds. It needs a request that is held past its 504 and then conflicts. `TestCommandHeldPastItsDeadlineIsNeverApplied`
  and `TestCommandHeldAcrossTermsIsNeverApplied` both fail on that mutation.
- Any failure counts as a detection, so the unmutated simulation must be clean. One early run credited a real bug
  to a mutation; the check prints each reason for that purpose.

## With the one simulation

All 74 earlier mutations were detected after [the scenarios were combined](../decisions/one-simulation.md), and so were four new ones for the invariants.
Six seeds ran at once until the first failure, so the counts are single samples with a minimum of about 7.

| Runs until the first failure | Mutations of the simulation |
|---|---|
| Up to 20 | 27 |
| 24 to 84 | `clock_confirmation`, `epoch_check`, `orphan_of_ended_job`, `barrier_after_arrival`, `steady_sync_before_acknowledgment` |
| 138 and 143 | `read_barrier`, `sync_before_acknowledgment` |
| 723 | `sync_before_checkpoint` |

CI took 6 minutes for 67 mutations. Running only those of changed packages would not bound that, because a few days of development change most of them.
CI now runs 16, which the commit's hash selects. One such sample took 91 s and 680 s of CPU time, on 32 cores that had other load.
A sample with `sync_before_checkpoint` should take one to two minutes longer.
