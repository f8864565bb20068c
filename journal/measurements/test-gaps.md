# Gaps of the tests: the final state

A review of `7af6b8b` listed what its tests could not see. This is what was closed, and what was not. None of the new checks found a bug of the product.
All runs were on three cores, mostly beside other tests.

## Each fix undone

The bug's own test is excluded. A test without a package is in `test/simulation`.

| Bug | Test | Failing seeds | Repeated by, with `-mutations` |
|---|---|---|---|
| J1 | `TestSimulation` | 2 of 5 | `TestMutationsAreDetected`, in CI |
| J2 | `TestSimulation` | 3 of 16 | Not kept: it removed the refusal of a past time and both waits for appends in flight |
| J3 | `TestReadsBesideExpiredWrites` | 9 of 9 | Not kept: it removed that refusal, the barrier's repetition and both rules of the view |
| J4 | `TestSimulation` | **0 of 40** | Not kept. It needs an unsent confirmation and a lost reply across the boundary of a bucket |
| J7, K15 | `TestRecoveryUnderFaults` | 5 of 5 and 1 of 12, [measured earlier](../decisions/recovery-simulation.md) | `TestRecoveryDetectsMutations` |
| J8, J9 | `TestKeyedWritesDuringSlotMoves` | 6 of 6 each. The mutation of J8 includes that of J9, so its failures may be those of J9 | `TestKeyedWritesDetectMutations` |
| K1 | `TestRecoveryUnderFaults` | 5 of 10. The invariant of a shard reports the stale borrowed blob, before any segment is lost | `TestRecoveryDetectsMutations` |
| K3 | `TestRecoveryUnderFaults` | 6 of 7 | `TestRecoveryDetectsMutations` |
| K12 | None | **Not run, and not detectable.** The simulation has no undetected rollback, and its store ignores `WithoutOverwrite` | |

The tests for J3, J8 and J9, and the backup during a move for K3, were written with those bugs in mind. They share no code with the bugs' own tests.

**Failed attempts.** With J3 undone, 40 seeds of `TestSimulation` and one run of `historycheck` passed: it needs several writers of past times in one collection.
With J9 undone, keys that expired after 5 s showed nothing in 18 seeds. A slot returns to a shard only after 10 s, and the bug needs three moves within a key's age.

## Checks of the simulation

| Check | State |
|---|---|
| Every operation in one seed | `TestRecoveryUnderFaults`, with [these omissions](../decisions/recovery-simulation.md) |
| A shard's invariants after every command | For data shards, in every simulation, at 2.6% of the CPU time: owned slots, offsets, partitions, references, grants, holds, the deletion queue and idempotency keys. **Not** for catalogs, the system shard or stored times |
| No identifier with two meanings | Versions, issue times and blob keys |
| Catalog and data shards agree | In `TestRecoveryUnderFaults` on all attributes, elsewhere on IDs |
| No deletion of an entry's last copy | **Open.** The simulation only forbids the discard of an undamaged disk |

## Rules for stored key types

Data shards, catalogs, tenants and the usage ledger each have a `keytypes_test.go`, which fails for a type without a rule or a sample. Each declares only the events that reach its service.
The tests call the edits of a restore and the commands of a new history themselves, and omit the reconciliation. Membership, the registry of backups and the version have one key type each and **no such test**. A backup omits every key of the first two.

## Gaps T1 to T9, T18 and T19

| Gap | State |
|---|---|
| T1: cached results | Closed earlier: every target has `-count=1` |
| T2: the growth test runs in no target | **Open.** It requires that no request fails, which Q16 breaks under load. On three cores the growth to 12 servers took 92 s of its 120 s, and the run was stopped in the drain. `make test-history` changes the shard count on real processes, but adds no server |
| T3: few seeds | Narrowed: `TestSlotMovesUnderFaults` has 8 more. Replacements, tenant restores and bulk loads keep 2. No coverage check runs, because each needs 400 |
| T4: two slow nodes | `placement/slowmajority_test.go` came with the work on Q16. It runs no processes |
| T5: margins that depend on the size | Closed by J11: one margin applies to every size |
| T6: 404, 410, 412 and 501 | The checker accepts 410 and 412 only on their routes. In the simulation it also refuses 501 without an upgrade, and a bin entry, an issue time or a cursor that ends before half of its age. **`test/chaos` and `logvec check` set no ages, and accept 501.** A token may still expire at any time. `make test-history` runs `historycheck` on a cluster |
| T7: limits of `historycheck` | **Open**, as [its README](../../tools/historycheck/README.md) lists them |
| T8: failover and clock skew | `make test-clock-skew` runs real processes. `TestFailoverOnVirtualTime` checks the 2 s for a kill and an isolation. `TestFailoverTime` stays outside CI, because a busy machine can miss its bound; one run passed, with gaps up to 0.63 s. **Open:** its variant with large writes, five replicas and two cells on real processes, a server with the race detector, and `tools/isolation` |
| T9: cases that the race detector skips | The ranking tests also run without it. `TestSharedPassOverListsVisitsEveryRowOnce` keeps its smaller size |
| T18: conditions that avoid known failures | **Open**, unchanged |
| T19: skipped tests | **Open.** `.ci/run` installs three optional tools, but a missing one still only skips. Nothing has run against Amazon S3 or a kubelet |

## Runs

Every run of unchanged product code with the finished tests passed, except the first attempt of the growth test. Its driver was built before cluster version 24 and its server after, and it reached no leader. A new build of both passed that step.

| Test | Runs |
|---|---|
| The command of `make test-history` | 18, with 17 seeds; 41 to 71 s |
| The command of `make test-clock-skew` | 18; 31 to 38 s, after a build with another standard library |
| `TestSimulation` | Seeds 1 to 400 |
| `TestSlotMovesUnderFaults`, `TestFailoverOnVirtualTime` | CI's 8 seeds 15 times each; once 12 and 30 seeds |
| `TestRecoveryUnderFaults`, `TestKeyedWritesDuringSlotMoves` | CI's 3 seeds 15 times each; once 12 seeds |
| `TestReadsBesideExpiredWrites` | CI's 2 seeds 20 times; once 12 seeds |
