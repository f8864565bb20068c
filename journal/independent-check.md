# The independent check

The check was done by a model that had written none of the system's code. It listed the promises (now
`docs/guarantees.md`), reviewed the history checker, built `test/chaos`, and fixed what it found. All runs shared 16 cores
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
ruling it out would rest on every rejection being permanent. The 504 now names the refusal.

Three limits follow from the design, and were documented instead of changed. A collection deletion that got 504 can finish
after later record writes, because its intent is in another shard. The marker cannot expose a rollback to a state from
during an object-store outage. A query node had no relay to a leader that only it cannot reach;
[slow-leaders.md](slow-leaders.md) adds one.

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
