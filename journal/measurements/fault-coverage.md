# Faults that the tests had excluded

`49a45f1` passed every fault test, and still lost acknowledged writes to one damaged disk. The tests had followed the design's
exceptions: a rollback always reached back more than a second, a flipped bit never overlapped another fault, and an address always
reached its own node. A model that wrote no production code removed those conditions, and then checked the
[restart rule](../decisions/restart-rule.md), cells and the pool.

## Can the tests fail?

| Test, on `49a45f1` | Failing runs | Symptom |
|---|---|---|
| `TestFlippedBitInTheLastBatchLosesNoWrite` | 3 of 3 | The write is gone, with status 200 |
| `TestRollbackOfOneWriteRestoresNoDeletedRecord` | 2 of 3 | The deleted record is back |
| `TestReplyFromAnotherNodeConfirmsNoRestart` | 3 of 3 | 50 of 52 records are gone |
| `TestCrashDuringAStoreStallFailsNoRequest` | 3 of 3 | 1,008 to 3,870 requests fail |
| `TestSimulation` with the new faults | 19 of 120 seeds | Wrong reads, or a shard that never recovers |

Each of 25 mutations removes one part of the restart rule:

| Tests | Mutations detected |
|---|---|
| Whole Raft groups with rollbacks | 8 |
| With one replica against scripted members (`poll_test.go`) | 21 |
| With three tests of learners, and a timeout in a test that had hung | 25 |

One run credited an unrelated flaky test to a mutation, so the check now runs only the rule's tests, and a timeout is no detection.
The simulation still detects [its own 15 mutations](mutation-checks.md) (`4103359`); the rarest took 196 seeds.

## Coverage that depended on one seed

The simulation must reach a refused append, and seeds 200,000 to 200,599 reached none. Choosing other seeds would have hidden that.
A new fault sends 40 concurrent writes at a backlog limit, and checks afterwards that exactly the acknowledged ones were applied.
394 of 10,000 seeds now reach a refusal. The check counts seeds instead of events, and requires three of 400. The rarest
required counter is reached by 3 to 4% of the seeds.

## A wrong answer that these tests missed

`logvec check` on separate machines found three stale reads in 1.2 million operations on `51a44e4`, after 10,000 simulation seeds and every local fault
run had passed with the same defect. All three preceded the first fault. A get by IDs carries the log records of its own partitions only.
During a split, the parent view folded those as if they were complete, and so skipped the records of its other children (fixed in `e09c236`).

The window lasts milliseconds. The local clients paused between requests, and the simulation's exact model never read by ID.
More faults would not have found it; denser requests do:

| Test | Without the fix | With it |
|---|---|---|
| `TestReadsDuringSplitsMatchModel` | 8 of 32 seeds fail | 0 of 400 |
| `TestSplitsUnderDenseLoad` | 2 of 4 runs fail | No violation in 30 rounds and 305,091 operations |

Gateways push batches to the pool only above 16 MiB/s, which no fault test reached. That rate is estimated from offsets, so `TestBulkLoadMatchesModel` and
`TestBulkLoadUnderFaults` reach it with updates of absent IDs, and need no special build. They fail unless batches were pushed and bodies staged.
136 seeds folded 25,333 pushed batches without a violation.

## Other findings

None of these was a wrong answer or a lost write. Each was fixed in the system, the last one only in part.

| Finding | Found by | Cause |
|---|---|---|
| A shard stayed unavailable after an address was correct again | Simulation | A connection to the wrong node answered pings, and was never dialed again |
| 503 for as long as a dead log node's address reached a query node | `TestReusedAddressFailsNoRequest` | "No handler" counted as the leader's answer |
| A joining log node exited on a full disk | 4 of 2,000 seeds | The write of its cluster ID did not wait for space |
| Queries of a partitioned collection waited for the whole fault, 4.1 s | `TestFailoverTime` | A coordinator that could not reach the log was not hedged |
| Queries stopped for 2.9 s after a slice's owner was killed | The same during large writes, with a stalling store | Probably a cold standby: small slices had no warm one |
| Queries of small collections stopped for up to 3.0 s | Both, with a stalling store | A standby that was still loading took queries from the warm owner |
| Queries stopped for up to 2.7 s beside a log node that ran 5% of the time | `TestFailoverTimeDuringLargeWrites` | A follower that answered every 300 ms was never avoided, and a query reads it several times |

Logs and metrics did not explain the last two. Goroutine dumps, taken when a probe had waited for one or two seconds, did. The first
guess for the standby, that a leader change had moved the collection's owner, was wrong.

## Failover runs

Each run injects 14 faults, while the store's traffic is held for 3 s of every 6. The machine had 32 cores and one disk, shared with other work at a
load average of 40 to 230. The tests' limits, timing and load never changed.

| Commit | Disk load | Passed | Failed, with the longest gaps |
|---|---|---|---|
| `71e4f61` | Unlimited, about 1.3 GB/s per test | 2 | |
| `8d8469e`, on servers | Unlimited | 1 | 1: a write, 2.01 s. Every log node had a sync above 0.8 s |
| `2dfaa34` | Unlimited | | 2: queries, 2.9 to 4.2 s; a write, 2.17 s, during a sync of 1.0 s. A third run was stopped after a gap of 3.2 s |
| `11da845` | 200 MiB/s | 3 | 1: a query, 2.63 s |
| `b9abd75` | 200 MiB/s | 9 | 4: queries, 2.05 to 3.46 s |
| `e9b6171` | 200 MiB/s | 16 | 2: queries, 2.04 and 2.49 s |
| `4103359` | 200 MiB/s | 18, with all 10 of `TestFailoverTime` | 2, during large writes: writes, 2.02 and 2.48 s |
| `7319dbd`, during large writes only | 200 MiB/s | 5 | |

The unlimited writer stalled the machine's other work, so it got a rate. That made the later runs easier. All replicas share the disk
here, so one of its stalls is a fault of a majority; the 2 s were not shown to hold under it.

In the two failures of `4103359`, one log node was separated from its peers, and a healthy one handed over all its leaderships for 3 s. With only the
slow log node's fault, queries stopped for more than 2 s in 3 of 20 runs. After [several fixes](../decisions/raft-failover.md#slack-below-the-2-s), the runs moved to otherwise idle
machines with 8 cores, with an unlimited writer again. The first two rows had goroutine dumps compiled into the probes.

| Commit | `TestFailoverTime` | During large writes | Longest gap |
|---|---|---|---|
| `12fc4e4` | 1 passed, 1 stopped early | 2 passed, 2 stopped early, one of which **would have failed** | 2.56 s after the kill of a query node; otherwise 1.12 s |
| `2612a1c` | | 14 of 14 passed | 1.19 s |
| `ba5a7e2` | 10 of 10 passed, with 977,414 checked operations | 10 of 10 passed | 1.24 s |
| `3c9e826` | 10 of 10 passed, with 1,162,182 | 10 of 10 passed | 1.21 s |

- The dump of the 2.56 s was lost, and the gap did not return. Its length suggests a standby that needed the stalled store.
- During large writes the faulty log node often led nothing, because it was still catching up. Three of its faults therefore have medians of 0.12 s.
- On the shared machine, with up to three tests beside other work, gaps of 2.1 to 3.2 s still occurred before `2612a1c`.
- With a query node killed every 7 s, 3 of 24 gaps exceeded 2 s. With the hedge of a restarted owner, one did (2.02 s), while a load waited for the store.

## Runs without a violation

| Run | Commit | Faults | Checked operations |
|---|---|---|---|
| `TestSimulation`, seeds 300,000 to 309,999 | `b9abd75` | 86,420 | 3,693,819 |
| `TestFaultScheduleOnServers`, two cells, with `logvec bench` | `f3b133f` | 103 | 117,258 |
| `TestFaultSchedule`, five replicas, 256 dimensions | `e720091` | 67 | 86,282 |
| `TestLargeWritesUnderFaults` on servers | `e720091` | 51 | 3,949 reads, 349 writes |
| The same on two cells, in a build that always relays bulk replication: 5,883 relayed stripes | `11da845` | 46 | 3,427 reads, 338 writes |
| `TestFaultScheduleOnServers` in a build that always pushes batches | `3a994de` | 39 | 57,042 |
| `TestFaultScheduleOnServers`, two cells, clients without pauses, partitions of 400 rows | `3a994de` | 67 | 62,418 |
| `TestFailoverTime`, ten runs | `4103359` | 140 | 958,222 |
| `TestSimulation`, seeds 400,000 to 401,499 | `7319dbd` | 13,270 | 546,578 |
| All of `test/chaos` but the failover tests, with `logvec bench` and the upgrade tests | `7319dbd` | 112 random ones | 314,375 |
| `TestSimulation`, seeds 500,000 to 500,199 | `945a858` | 1,741 | 72,531 |
| `TestSimulation`, seeds 600,000 to 600,799 | `ba5a7e2` | | 321,450 |
| `TestSimulation`, seeds 601,000 to 601,999 | `d5f18d1` | | 379,918 |
| `TestSimulation`, seeds 602,000 to 603,199 | `3c9e826` | | 447,124 |

Those 10,000 seeds had 4,565 splits, 40,961 configuration changes and 844 plans with a moving slice. **The rule's cost is visible:** of the 531 seeds that
destroyed a log node, 234 restarted another before its replacement, and needed the operator to start an empty node.
The fault driver drew that pair of faults only with seed 71, and hung. It now takes the same step, and only for a node that is reported as awaited.
