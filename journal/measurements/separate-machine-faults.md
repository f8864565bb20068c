# Faults on separate machines

One machine cannot lose power or its page cache, so `logvec check` also ran against virtual machines: 5 log nodes with 6 shards of 3 replicas,
3 query nodes, 2 compactors and an object store. Power loss dropped the log nodes' unsynced writes. The settings kept flushes, merges, splits,
truncation and object deletion running: `--flush-age 3s --deletion-delay 0s --wal-bytes 256MiB --partition-rows 5000 --large-collection-bytes 128KiB`.

| Code | Faults | Kinds | Checked operations | Violations |
|---|---|---|---|---|
| `490d5ac` | 36 | Power loss of one and of all log nodes, and of a query node; partitions, also one-way; pauses | 1,718,412 | 0 |
| `a911dca` | 33 | Partitions, also between a leader and its clients only; pauses; power loss of a log node and of query nodes | 3,518,248 | 0 |
| `8b8538b` | 46 | Power loss of every role, and of all log nodes; emptied log disks; clock steps of 10 minutes; partitions | 9,781,811 | 0 |
| `4a9b111` | 49 | Power loss; partitions that split a majority; a paused object store; a log node, a query node and a compactor destroyed and replaced | 12,068,149 | 0 |
| `17e0f84` | 47 | Power loss of one and of all log nodes; partitions; pauses; 100 ms of delay | 6,019,802 | 0 |
| `f0a699c`, a new cluster | 47 | Power loss of every role, the object store included, and 7 times of all log nodes; 4 emptied log disks; partitions, also one-way; pauses. The checker also deleted databases and tenants | 6,008,663 | 0 |
| Total | 258 | | 39,115,085 | 0 |

Only faults during which clients were sending count. In the third to fifth rows, each run upgraded the previous run's data in place. Every run
ended with an audit, and the last two read from emptied query caches.

## Findings

- **The checker did not finish** with 256 clients. Closed-loop clients collect on whichever collection is slow, and Porcupine is exponential in
  concurrency. A group now has at most five requests in flight. Two runs before that change were abandoned unchecked, and are not counted.
- **A few writes per fault ended in 504 after the whole 10 s.** Their first attempt was ambiguous, and their collection was deleted before the
  retry. A later leader's permanent rejection is now final. Within one term the answer stayed 504 until the leader [remembered its rejections](../decisions/deduplication.md#decisions).
- **Overwrites split partitions without bound** ([full-load.md](full-load.md#wrong-guesses)).
- Two long outages were the driver's: it took a dead process for a live one, and it started a node before the old one had released its port.

## Cells, the pool and the new restart rule

Seven cell servers, two pool servers and one store, with `--flush-age 3s --deletion-delay 0s --wal-bytes 256MiB --partition-rows 5000`, under
`logvec check --clients 64 --collections 18 --filler-records 30000`.

| Commit | Operations | Faults | Result |
|---|---|---|---|
| `51a44e4` | 1.18 million | About 48 | **Three groups were not linearizable**, all before the first fault |
| `e09c236` | 0.54 million in four short runs | None; each run's collections split | No violation |
| `e09c236` | 3.72 million in three runs | 125: power loss of one or all servers, pauses, partitions of up to 13 s, a paused store, 15 emptied disks and 17 rollbacks | No violation |

The violations were stale reads during a split. A get by ID names only the partitions of its IDs, and carries only their new records. The parent view, which answers until its
partitions have loaded, folded those records and advanced its offset, so it missed the others'. The fault came with the pool (`7f77828`), and was never released. Neither 10,000 simulation
seeds nor the local fault tests had found it. `TestReadsDuringSplitsMatchModel` now does, in a quarter of its seeds. No machine was destroyed in these runs.

## Staging, pushed batches and commuting deletes

Eight cell servers and three pool servers of 3 cores, and one store, with the flags above and `--large-collection-bytes 128KiB --replacement-delay 20s`.
Eight or nine `logvec check` processes with 64 or 128 clients each sent 14,000 to 17,000 requests per second. `logvec check` has no large write, no search
with recall and no foreign key, so two processes of `TestExternalCluster` ran beside them. One cluster served all five runs.

| | `7bb9b55`, 12 minutes | `c8181b2`, 22 minutes |
|---|---|---|
| Operations checked for linearizability (P1, P2, P3, P5) | 12,205,441 | 22,048,323 |
| Violations | 0 | 0 |
| Answers of 503; of 504; none | 206; 0; 93,634 | 768; 345; 155,777 |
| Faults while clients were sending | 121 | 197 |
| Power loss of one server; of all cell servers | 19; 10 | 37; 14 |
| Kills; pauses; partitions | 9; 22; 17 | 35; 36; 13 |
| Disks with flipped bits; emptied; rolled back | 15; 14; 15 | 22; 18; 19 |
| Destroyed machines | 0 | 2 cell servers, 1 pool server |
| Writes of up to 14 MB; reads of whole collections and searches checked against them (P2, P4) | 3,201; 122,021 | 6,630; 169,386 |
| Lowest recall of a run (P4) | 0.997 | 0.995 |
| Groups of concurrent deletes with a limit (P3) | 528 | 1,039 |
| Requests with a foreign key that got 403 or 404; that succeeded (P6) | 20,386; 0 | 38,659; 0 |
| Staged bytes that followers used; pushed batches; installed snapshots (sampled, so lower bounds) | 10.8 GB; 60,161; 597 | 23.0 GB; 90,239; 1,042 |

The commits differ in the disk cache and in the fallback for a leader that cannot stage. `logvec bench` also ran once on each, with no wrong answer in
269,000 audited keys. No process panicked or exited by itself. Without any majority, requests got 503 or 504 after 10.1 s. The slowest answers, of up to 12.5 s,
were in the run that paused a server for 12 s.

**The check can fail.** A record of 2,232 operations from this cluster passed. With the answer of one get replaced by one from before an acknowledged delete, it
had exactly one violation. The first attempt showed 19, because `Check` sorted a group's log in place together with its deletions, so it could run only once.

Limits: most faults lasted 1 to 6 s, and one disk was damaged at a time. Three minutes on `c8181b2` had no fault. The last audit followed a power loss of all
cell servers, but only the pool's disk caches were emptied for it. The capacity part of P6 was not checked here.

**A review found what no fault test had.** `962d7c3` reused a flush's log buffer, while a later flush that overwrote a whole batch still referred to it. A third
flush, of any tenant, could then replace those bytes before they were folded. `TestRelatedRecordsDoNotAliasTheEarlierLog` reproduces the aliasing, and `d5f18d1` fixed it
before any release.

## After the redesign

The rounds, the start gate, slot moves and the recycle bin have met power loss only in the simulation's model of a disk. Do they lose an acknowledged write when real
machines drop their unsynced data, or are destroyed? Six cell servers, two pool servers and one store of 2 cores suffice for two cells.

`tools/historycheck` ran for about 7 minutes against the product code of `14b1fad`, with
`--flush-age 3s --deletion-delay 0s --partition-rows 12000 --wal-bytes 256MiB --large-collection-bytes 512KiB`. The shard count changed six times, between 5 and 14.

| Fault | Count |
|---|---|
| Power loss of one cell server; of all six | 6; 3 |
| Power loss of a pool server; of the object store | 3; 9 |
| Partitions; pauses | 10; 5 |
| Destroyed machines, replaced with empty disks | A cell server and a pool server |

**There was no violation in 352,569 operations,** no panic, and `logvec verify` found no damage in 1,305 segments.

The cell server was destroyed within a second of the last restart of all servers, before it had confirmed its peers. Its cell had the system shard, so **the whole cluster was unavailable for two minutes**,
until the replacement started. The log named that node and the remedy. This is the [cost of the restart rule](../../docs/guide/guarantees.md#the-cost-of-detecting-rollbacks).
