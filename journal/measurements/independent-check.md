# The independent check

The check was done by a model that had written none of the system's code. It listed the promises (now
`docs/guide/guarantees.md`), reviewed the history checker, built `test/chaos`, and fixed what it found. All runs shared 16 cores
with other work, at a load average of 40 to 140.

## Findings in the system

| # | Finding | How it was found | Fix | Regression test |
|---|---|---|---|---|
| 1 | **A deleted record appeared.** A delete by filter that matched nothing was only a read. A read barrier ignores uncommitted entries, so a write that had already got 504 committed after the delete | By asking whether the checker's rule for 504 could report a false violation. It could not; the system was wrong. With two of three disks full, heartbeats pass and appends do not: 10 of 20 collections showed it | Every delete by filter first commits an empty command | `TestFullMajorityKeepsWriteOrder` |
| 2 | A leader that could send but not receive kept its shards unavailable for more than 2 s. Its heartbeats suppressed the election until Raft's quorum check, which takes up to two election timeouts | 1.97 s with real processes; then 2.00 to 2.13 s as the worst of 40 in virtual time, five times | A leader stops sending after one election timeout without a quorum. The worst of 600 is now 1.73 s | `lognode` `TestLeaderThatOnlySendsIsReplacedInTime` |
| 3 | A write to a deleted collection that met a failover was retried for 10 s and got 504 instead of 404 | Reported from the runs on separate machines, and confirmed here | A permanent rejection by the leader of a later term is final, because that leader knows that the earlier attempt was lost | `logclient` `TestOnlyALaterTermRejectsAnAmbiguousCommand` |
| 4 | With 40% of uploads cut short, merges made almost no progress for 2 minutes. Three attempts per PUT left about 10% of them failing, one failed blob discards a job, and the collection then backs off for up to 30 s | `TestStaleCompactors` waited in vain for old objects to go | Ten attempts per PUT, and six for other requests. The scenario then took about its 60 s pause | `TestStaleCompactors` |

For finding 1, always appending the filter would also work for a delete without `limit`. It was not chosen because frameworks
delete by filter before each insert, and each logged filter costs every fold an evaluation and later a purge. The empty
command costs one commit latency, and also covers `limit`, whose IDs come from the read.

Finding 3 remains when the connection breaks and the leader stays. The first attempt may then still be in the network, and
ruling it out would rest on every rejection being permanent. The 504 now names the refusal. It was
[closed later](../decisions/deduplication.md#decisions).

Three limits follow from the design, and were documented instead of changed. A collection deletion that got 504 can finish
after later record writes, because its intent is in another shard; [deletion-locks.md](../decisions/deletion-locks.md) closes that. The marker cannot expose a rollback to a state from
during an object-store outage; [rollback-witnesses.md](../decisions/rollback-witnesses.md) closes that. A query node had no relay to a leader that only it cannot reach;
[slow-leaders.md](../decisions/slow-leaders.md) adds one.

## Findings in the history checker

| Weakness | Effect | Change |
|---|---|---|
| Filler records were never read | The loss of most compacted data would have passed | Each batch is a checked register, and must be whole |
| Two components of each vector were compared, and no distance | Damaged vectors and wrong distances passed | All components derive from the writer; distances and their order are checked |
| A 500 from a create, a delete or a filler write was ignored | Internal errors passed | Reported |
| Each write with a broken connection stays open for ever and doubles the search, and all clients could wait on one stalled group | The first run's check had not finished after 100 s | It is first checked with limits of 0, 1 and 15 s. An order found that way is also valid without a limit. Concurrency per group is bounded too |
| Clients chose an endpoint per request | One stalled query node soon holds all clients, so the healthy side has no traffic | Each client keeps one endpoint |

It still does not check unfiltered searches (`logvec bench` does), counts of collections with several groups, renames,
listings, or the deletion of databases and tenants (the model test of `catalog` does, without real processes).

## Can the driver fail?

With retry deduplication removed, the short schedule reported two violations. With the read barrier removed it **passed**,
twice: a stale leader lasts about half a second, and needs a query node on its side and a read that starts in that time.
`TestDeposedLeaderServesNoStaleRead` arranges that, and failed on 11 of 20 collections without the barrier.

## Design of the driver

- **Proxies, not network namespaces.** They need no privilege, and can block one direction of one connection, or only the
  connections that a node dials. Dropping packets one way stalls TCP in both, which would have hidden finding 2. A proxy
  learns the dialer from the socket's inode. Held bytes arrive after the partition ends, which tests the deadlines.
  At first each connection scanned the nodes' descriptors. On two overloaded cores the scans outlasted the nodes' dial timeout,
  the redials piled up, and two clusters hung. Scans are now serialized and shared.
- **Full disks** are small tmpfs mounts in a private mount namespace. A sync is free there, and `kill -9` keeps the page cache,
  so missing syncs are left to the simulation and to power losses on separate machines.
- **Clock skew** needs a build overlay of `time.Now`, because Go reads the clock without libc and Linux has no namespace for
  the wall clock. That recompiles everything, so it is behind a flag. Apart from TLS and S3 signatures, wall-clock values
  reach only cache ages, a query-rate estimate, the creation time of keys and `/heartbeat`.
- The first stale-compactor run used 20% errors and 20% lost replies beside the cut uploads, and timed out. That was wrongly
  taken for a mistake in the test, and the rates were lowered to 5%. The long run then failed in the same way, which was
  finding 4. The original rates are restored.

## Runs

| Runs | Faults | Checked operations | Violations |
|---|---|---|---|
| `TestFaultSchedule`: 17 runs, seeds 1 to 15, on successive commits. Two had five replicas, three clock skew, three `logvec bench`, three memory-mapped segments, and one the race detector | 1,581 | 1,571,813 | 0 |
| `TestFailoverTime`, twice after the fixes | 84 | 321,151 | 0 |
| `TestStaleCompactors` with 26 processes paused for 60 s or more (five steps of five job classes, and one inside a PUT), twice after the fix | 52 | 195,150 | 0 |

The random schedules found no violation by themselves. Finding 1 came from reading code against the checker's model, and
needed a scenario built for it. With the object store down, a collection took writes up to exactly its backlog limit and then
got 429, other collections' longest gap was 0.1 s, and writes resumed 4 to 30 s after the store returned, depending on the backoff.

## The repeat on the final code

A second model, which had written none of the system or its tests, read the changes since `365a40c`, reviewed the changed
fault tests, and repeated the runs. It found no wrong answer, and fixed one wrong HTTP status.

### Changes that could affect a promise

| Change | Attempted violation | Why it does not occur |
|---|---|---|
| Batch pacing, and refusals behind a slow queue | 429 for a write that an earlier attempt applied | Deduplication precedes admission, and `Overloaded` never ends an ambiguous command. The gates only delay |
| Answers from standby copies | A stale read | The standby sends its own barrier, with the tenant in the view's key |
| Log pages without a quorum round | A deposed leader's short log or old manifest | A page below the barrier's offset or version is read again with a quorum. A root view's first page is always a barrier |
| Relays | 503 for a command that the relay delivered; a late write | A lost reply stays ambiguous, and the leader checks the envelope's term and deadline |
| Slow-leader handover | A stale read, or a dropped proposal | It is Raft's transfer. Reads use no lease, and no entry is built during a transfer |
| Two-round search | The distance of one version with the fields of another; a truncated partition | Both rounds read at one offset, and a partition whose whole answer is kept causes a repeat at the full limit |
| Tombstone expiry | A delayed create after expiry; a restored catalog that is older than a data shard | The shard refuses creations below its finished sequence. A restore advances the catalog's sequence by 2^32 |
| Cache feed | A read of a range that is being erased | The checksum fails, and the range is fetched again. A mapped file is removed only after its last close |
| Backups' holds | A blob is deleted early, or never | Holds are replicated state. They do keep deleted bytes beyond `--purge-age`, which `docs/guide/guarantees.md` had omitted |
| Key cache expiry | A clock step extends a revoked key | The age is monotonic, and counts from when the refresh was sent |
| Lazy DFA | A wrong match at an assertion or after an overflow | The state includes the previous rune's class, and an overflow falls back. A differential test covers both |
| Float formatting | A changed embedding | `-float-stride 1` matched `strconv` on all 218 million magnitudes from 2^-21 to 32 |

### Fault tests that were changed

| Change | Verdict |
|---|---|
| `TestWriteWaitsForTheSyncOfAMajority` sleeps before each case instead of after it | As strict. The exact durations are unchanged, and all three cases fail if followers acknowledge before their sync |
| The simulated disk lets time pass in Pebble's retry loop | As strict. It only adds disk latency, and the limits in virtual time are unchanged |
| The wall-clock timeout of a seed rose from 3 to 10 minutes | As strict for hangs, which never end. It is not a promise of the system |
| The simulation resumes drained nodes after a node was destroyed | As strict for data and convergence. It is broader than needed: those seeds do not check that a drain completes, even with enough nodes. The other seeds and `drain-log` do |
| At most five requests in flight per history group | The model is unchanged and every sent request is checked. Races of more than five requests on one ID are not generated. An unfinished check fails |
| Disconnected writes are first checked with time limits | As strict. An order within a limit is also valid without it |
| Error rates of `TestStaleCompactors` | Loosened to 5%, which hid finding 4, and restored in `ebb5326`. It now also requires a job that fails in an upload |
| `TestFullMajorityKeepsWriteOrder` tracks each collection's own 504 | Stricter. Every response's status is checked, not only those of the last round |
| The proxies share descriptor scans | As strict. Only the lookup of the dialer changed |
| `marker_file_order` and `command_deadline` left the mutation list | Weaker for the simulation alone. Applied again, the first fails `TestCheckpointSurvivesPowerLossAtEveryStepOfARestart`, and the second both `TestCommandHeld` tests |
| `TestFailoverTime` runs its slow fault last | Stricter. A held-down node leads nothing, so the faults after it had measured no failover |
| The replica comparison skips a node that quarantined its state as the cluster stopped (`c55b82f`) | As strict. It needs an injected bit flip, a quarantine and a missing checkpoint. Discarding an undamaged disk still fails |

### Runs of the repeat

The machine was shared, at a load average of 25 to 140. No run failed or was repeated to make it pass.

| Commit | Run | Faults | Checked operations | Violations |
|---|---|---|---|---|
| `d411030` | `TestFaultSchedule`, seed 18, 40 rounds, with `logvec bench` and clock skew | 66 | 108,265 | 0 |
| `89c0559` | Seed 19, 60 rounds, five replicas, 256 dimensions, 30,000 filler records | 97 | 103,343 | 0 |
| `4da41f7` | Seed 16, 60 rounds, with `logvec bench` and clock skew | 98 | 118,025 | 0 |
| `4da41f7` | Seed 17, 120 rounds, likewise | 204 | 192,496 | 0 |
| `acdf58f` | Seed 20, 40 rounds, likewise, after the fix below | 65 | 112,058 | 0 |
| `89c0559`, `4da41f7` | `TestFailoverTime`, once each. The longest gap was 1.71 s for a log node and 0.64 s for a query node | 84 | 320,774 | 0 |
| `4da41f7` | `TestNoMajorityGivesExplicitErrors`. The last refusal came after 10.02 s, and recovery within 1.04 s | 9 | | 0 |
| `89c0559` | `TestSimulation`, seeds 30,000 to 30,999 | | 258,406 | 0 |

`make test-mutations` on `4da41f7` detected all 14 mutations. The rarest were the sync before a checkpoint (4 of 681 runs) and
the read barrier (3 of 349). That run preceded `c55b82f`, and one of its detections of `new_incarnation` was a missing checkpoint,
which that commit skips after a bit flip. Two later runs of that mutation, which had taken 80 s, were stopped after 75 and 35 s without a result.

These runs do not exercise P6, which rests on the tests named in `docs/guide/guarantees.md` and on the review above.

**Finding 5: a connection that sent nothing for its first minute got `400 malformed HTTP request`.** Go's client logged it as
an unsolicited response during a failover run. A client that uses a pooled connection at that instant reads it as the
answer to a valid request. That request is not applied, so P5 held, but the status blames the request. A header timeout
is now 408 (`cfefb8f`; `gateway` `TestHeaderTimeoutIsNotAMalformedRequest`).

In three runs the slowest response was the remaining case of finding 3: a write to a deleted collection got 504 after 10 s instead of 404.

## Two late commits

A model that had written neither reviewed them. Both are correct, and each had a gap in its test.

### `a44a47f`: a start verifies every checkpoint table

| Question | Result |
|---|---|
| Does it find all damage? | One bit was flipped at each of the 21,572 offsets of a table with several blocks and a range deletion. Every flip was reported as corruption |
| What does Pebble's `ValidateBlockChecksums` skip? | Value blocks. They hold older versions of a key that a Pebble snapshot retains, and the store takes none |
| Can it discard an intact disk? | No path was found. A table that a compaction deleted meanwhile is skipped, and a system error stops the node instead |
| Does its test guard the start? | **No.** It called `verifyTables` itself, and passed with the call removed from the start. `TestStartVerifiesTablesThatNoLoadReads` fails then |

| Checkpoint store, in the page cache | Verification, three runs | A scan of the keys alone |
|---|---|---|
| 300,000 collections from `logvec bench`, 37 MiB | 57, 47, 47 ms | |
| Ten copies of those keys: 6.3 million keys, 370 MiB | 0.67, 0.67, 0.58 s | 1.51, 1.36, 1.34 s |

It uses one core, before loading starts, and adds about 4% to the 16 s of a restart. That does not justify making it parallel. The machine was
shared, at a load average of 60. The load of records was interrupted, so only about 60% of the collections had any. A cold disk was not measured.

### `faddfb0`: the purge test matches either half of a marker

Block compression is the cause. Key prefixes are not, because a collection's name is in a value. Catalog entries repeat the bytes before the name,
and Snappy's reference to them also takes the name's first character if an earlier name starts alike. For two random markers that chance is 1 in 32.

| Names and metadata of three collections, three clusters each | Markers | Whole in the raw files | Whole in the decoded tables |
|---|---|---|---|
| Different first characters | 18 | 18 | 18 |
| The same first character | 18 | 6 | 18 |

Matching a half made the failure much rarer, but still depended on the compressor, and could miss deleted data in the same way. The test now also
searches the decoded keys and values of every table, obsolete ones included. That is stricter, because it keeps the search of the raw bytes.
It keeps the halves too, because a WAL checksum can split a marker.

## Witnesses and deletion locks

A model that had written neither reviewed both, and the three tests that they had changed.

### Changed tests

| Change | Verdict |
|---|---|
| `replaceDestroyedWitnesses` | **Justified, but too broad.** A crashed node cannot be told from a rolled-back one, so some waits need the operator. But any unconfirmed replica, for any reason, made it replace every destroyed node. It now replaces only a node that a replica names as its awaited witness, and any other wait fails the seed. It is still weaker than the check before it, by exactly the documented cost |
| An unsynced rename in `kill_test.go` | As strict. The old model produced a file that no file system does. A kill keeps the new contents and a later power loss restores the old ones, so a missing directory sync is still found. Its test fails without the change. A replacement that only appends to the old contents is modelled as an append, which a checksum at the file's start excludes |
| `TestOnlyALaterTermRejectsAnAmbiguousCommand`, replaced in `e25b4f3` | Stricter. The 504 that it asserted was needed only while a leader forgot its rejections. The new test adds a deposed leader. Four mutations were each detected: the old comparison of terms, no comparison, a temporary refusal taken as final, and a leader that ignores its stored rejections (by `lognode`'s test) |

### Did an ordinary sequence need an operator?

Yes. In each row one node restarts and another is destroyed, so two intact replicas are up. `TestOrdinaryRestartDoesNotWaitForADestroyedNode`
has the first four rows, and all four failed.

| Before the restart | Was | Is |
|---|---|---|
| One upload of 0.6 s, then a crash | Waits | Resumes. One slow request names no witness; its record goes to all peers instead |
| One upload of 2 s, then a shutdown | Waits | Resumes. A shutdown publishes a last record that names nobody |
| A shutdown during an outage | Waits | Resumes. The peers get that record |
| A shutdown while the third node restarts | Waits | Resumes |
| A crash while the store is failing or the third node is down | Waits | Waits. The destroyed node may have had the only other copy of acknowledged writes |

Naming witnesses later has a cost: a node that fails 0.3 to 0.8 s after a request began to hang now stops writes until it or the store returns.
That ends without an operator. The remaining wait was also hard to diagnose, because it stops the system shard and so `logvec cluster status`.
The command now asks each log node directly (`TestStatusNamesAnAwaitedWitnessAndTheRemedy`, with real processes).

### Findings in the code

| Finding | Fix | Test, which failed first |
|---|---|---|
| Three replies confirmed one of five replicas, although one could be rolled back too | [All four, or three confirmed ones](../decisions/rollback-witnesses.md#two-rollbacks-of-five-replicas) | `TestRollbackDuringStoreOutageLosesNoWrite` |
| A node that started without the marker advanced its WAL sequence. Its next start then passed the marker's check, with no vote floor | The first start's sequence is stored until it is compared. A start checks the highest acknowledgement of all records, not that of the latest | `TestSecondRestartDetectsARollbackThatOnlyTheMarkerExposes` |
| A start without the marker could repeat a vote that was still on its way to a candidate, and so elect two leaders of one term | It votes only in a term after those of its peers | `TestStartWithoutTheMarkerDoesNotVoteInATermOfItsPeers` checks the rule, not the whole race |
| A process that was cut off while its node was replaced overwrote the new disk's marker | It discards its state instead | `TestMarkerOfALaterIncarnationIsNotOverwritten` |
| A rollback repeats a start count, so an old record on a peer could outrank new ones | A start skips all versions of the latest start that it sees | None |

No hole was found in `deletelock`. The review followed delayed locks, unlocks and aborts across epochs and across a tenant's incarnations, an abort
of a committed deletion, chunked writes, and admission at a new leader. It was by reading only.

After the fixes (`eae82e8`), `TestSimulation` passed 2,000 seeds: 915,417 checked operations, 415 rollbacks, and 112 destroyed log nodes, of which
none had to be replaced. `TestRandomFaults` passed 100 seeds. It had first found that storing the start's sequence stopped a node whose disk had
just filled (`TestStartWithoutTheMarkerWaitsForDiskSpace`).

This review itself changed `TestRestartWorksWithoutTheObjectStore`, for the [reason](../decisions/rollback-witnesses.md#two-rollbacks-of-five-replicas)
given with the five-replica rule. It was [checked later](#the-changed-restart-test).

## Large writes, follower reads and partitioned queries

A model that had written none of the system read the changes since `faddfb0` that could affect a promise, and recorded clients under faults.
It found no wrong answer and no lost write. It fixed three defects of availability. All runs shared 12 cores and one disk with other work,
at a load average of 11 to 160.

### A blind spot of the driver

The history recorder writes at most 200 small records and reads by ID. It reached no chunked write, no search of several rounds and no read of
a whole partitioned collection. `TestLargeWritesUnderFaults` (`0c4fdec`) does. Two writers per collection send up to 14 MB per request, and every
get, count and search must match one state of each writer from the time of that read.

| Mutation | Result |
|---|---|
| A partition ignores its superseded rows (I10) | Detected after 6 s |
| A loading view takes its head from a follower (I9) | **Passed**, as did the tests of `query` and `node`. `TestLoadingViewDoesNotTrustAStaleReplica` (`7868234`) fails on it |

### Findings

Each regression test failed before its fix.

| # | Finding | Fix | Test |
|---|---|---|---|
| 6 | **During large writes, queries stopped for 2.1 to 2.2 s** when a leader could not be connected to. They waited for the election, and then for 750 ms for the same node as a follower. A pause took 1.76 s, and an isolation 1.67 s | A leader that did not answer gets no follower reads for 10 s (`32a545d`). Those faults now take at most 1.49, 1.11 and 1.08 s | `lognode` `TestFollowerReadAvoidsASilentFormerLeader`; `TestFailoverTimeDuringLargeWrites` |
| 7 | A leader without witnesses began a transfer to a follower that was overdue too, and so could not vote. One shard got its leader 1.05 s after the stall had ended | A node refuses leadership once it is overdue (`1472285`) | `multiraft` `TestStalledLeaderDoesNotYieldToAnOverdueFollower` |
| 8 | A leader refused writes from the instant at which it began that transfer. One slow node failed 30 requests with 503, in a stall that ended 0.3 s later | It refuses 0.9 s later (`c63285e`) | `multiraft` `TestShortStallRefusesNoWrite` |

Reading found nothing in chunked writes, follower pages, quiet offsets, deletion locks, the fold's limits, key columns, secondary cache copies,
the split policy, shared deadlines or the pacer. No run exercised records above 16 MiB, or P6.

### Failover times

Each run has 42 faults.

| Commit | Test | Result |
|---|---|---|
| `d56cf65` | `TestFailoverTime`, beside two fault schedules | **Failed**: 2.02 and 2.18 s. Each time a healthy node logged a witness stall while another was down |
| Before the fixes | `TestFailoverTimeDuringLargeWrites` | **Failed**: finding 6, twice. 2.03 s in a witness stall of all three nodes. Nine writes got 503 while other work had filled the disk |
| With 6 and 7 fixed | The same | **Failed**: 2.25 s for a slow log node, with finding 8 |
| `7d6cfcd` | Both | Passed. The longest gap was 1.57 s for a log node, and 0.36 s for a query node |

The four witness stalls are **not shown to be gone**. Findings 7 and 8 remove what prolonged them, but writes still wait while a marker is late.
The probable cause is the shared disk, which holds both the store and the witness files: in the first run, 15 WAL syncs of one node took over 0.2 s.
A probe of `fsync` latency was started only afterwards. It saw nothing above 0.3 s during the two runs that passed, so their conditions were easier.

### The changed restart test

`4265bc6` relaxed `TestRestartWorksWithoutTheObjectStore`. **That is justified.** With a notice to three of four peers the old test passes, and all ten
double rollbacks of `TestRollbackDuringStoreOutageLosesNoWrite` fail. The rest was slightly less strict. A started replica counts for 0.9 s in any case, so the
one last write did not show that the restarted replica counts again. The test now writes for 4 s, and also covers the return of the store (`93f60b8`).

### Runs

`f0a699c` has all three fixes.

| Run | Commits | Faults | Checked | Violations |
|---|---|---|---|---|
| `TestFaultSchedule` with `logvec bench`: seed 101 with 256 dimensions, 102 with five replicas and clock skew, and 103 | `d56cf65`, `c63285e`, `f0a699c` | 313 | 297,038 operations | 0 |
| `TestLargeWritesUnderFaults`: seed 201, 202 with five replicas, 203 with the race detector, and 204 | The last on `f0a699c` | 250 | 20,497 reads; 2,563 writes, 435 of them chunked. Recall 0.996 | 0 |
| `logvec bench bulk` of 800,000 records that split into 8 partitions, twice, under the driver's faults | The second on `f0a699c` | 53 | 1,677,507 audited keys. Recall at least 0.986 | 0 |
| `logvec check` and `logvec bench agents` on `logvec up`, with kills and pauses | `c63285e` | 24 | 265,224 operations; 338,765 audited keys | 0 |
| `TestFailoverTime`, twice | `d56cf65`, `7d6cfcd` | 84 | 574,707 operations | 0 |
| `TestSimulation`, seeds 100,000 to 100,999 and 200,000 to 200,599 | The second on `f0a699c` | | 699,390 operations | 0 |

`make test-mutations` detected all 15 mutations. The rarest were the read barrier (3 of 826 runs) and the deletion lock (3 of 629).
All Go tests ran twice with the race detector, and those of `internal` and `cmd` five more times without it. Besides the failover runs, two tests failed:

| Test | Cause |
|---|---|
| `TestDeletionsDuringPartialOutages`, once | The shell that had started it in the background exited, and the two paused nodes got SIGHUP. A stopped `sleep` reproduced that. It passed in the foreground |
| `TestSimulation`, seeds 200,000 to 200,599 | No seed failed, but none reached a refused append, which the test requires. They are rare, probably since `6a39eea` let more writers wait. **Still open**: in the 400 seeds of `make test`, seed 195 reached one in 200 of 200 runs, and seed 174 in 10 of 12 |

## On the product code of `14b1fad`

| Run | Operations | Faults | Violations |
|---|---|---|---|
| `run_deployment.py --seconds 360 --seed 41 --proxy --reshard 12` | 399,334 | 29 | 0 |
| `--seconds 360 --seed 42 --proxy --deployment roles --settings moderate` | 347,026 | 34 | 0 |
| [Power loss and destroyed machines](separate-machine-faults.md#after-the-redesign) | 352,569 | 38 | 0 |
