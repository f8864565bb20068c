# Resharding: pacing and measured runs

The settings with which these runs were made come first. [The decision](../decisions/slot-moves.md) has the design.

## Settings

The source's leader moves up to 256 collections or 512 KiB at a time, but at least one slot. Deleted databases and all but the last 4,096 idempotency keys are copied first.

| Step | Shard | Effect | If the source's leader then crashes |
|---|---|---|---|
| 1. Freeze | Source | Writes wait. Reads continue | Its successor aborts the move |
| 2. Install | Target | Validates and stores a copy of the manifests, tails, tombstones, locks and idempotency keys | The same |
| 3. Decide | Source | Releases the slots, or aborts. Reads wait too | Its successor continues |
| 4. Assign | Target | Activates the copy, or discards it | The slots are in service |

A write waits for steps 2 to 4, which is at most 100 ms while a commit takes under 15 ms. If step 2 takes over 50 ms, the move is aborted, and the next one copies half as many bytes.
Only after 16 aborts in a row, as between distant regions, does that timeout double, up to 4 s. A leader that fails during a move delays the slots' writes until its successor continues.
Between steps 3 and 4 the slots need a quorum of the target, and of the source or the system shard. Moved collections [load at their next read](../../docs/operations/placement.md#moving-load).
The copy includes up to 128 KiB of the flushed writes of the last 10 s. A [transaction](../../docs/guide/concurrent-updates.md#transactions) that needs earlier ones gets 412, as it can after any flush.

| Pacing | Limit |
|---|---|
| Pause of a source after a move | Four times its duration, and up to 2 s more while the node paces its background work |
| Concurrent sources, and targets, that one node leads | 2 |
| A slot whose tails exceed 512 KiB; after fast moves up to 2 MiB, and after aborts down to 32 KiB | Is flushed first. After 5 s it moves with up to 2 MiB. Under a bulk load it waits until that ends |
| A slot with a running merge of a large collection | Waits up to 30 s, and then cancels the merge |
| A running backup or export, and for 20 s a killed one; a reported [rollback](../../docs/operations/rollback.md); a target whose WAL is 70% full; an outage of the object store before the first move to a new shard | No move starts |
| A slot that has just left a shard | Returns there after 10 s at the earliest |

## Hot slots

A shard is hot if, for 30 s, it has over 2,000 requests per second and 1.25 times the mean of a log node. No placement of leaders can balance that.
Its leader counts the requests of each slot meanwhile. One slot then moves to the idlest shard, if that lowers the higher rate of the two by a tenth. One collection is never divided.

## Runs

`go test ./test/chaos -run GrowthAndShrinking -chaos.growth N` grows 3 servers to N and shrinks them to 6 under a checked load. With `-chaos.previous-binary`, that release founds the cluster.
These runs had 10 cores of an AMD EPYC and tmpfs for all servers. None had a violation. The times include the wait of 30 s.

| Servers | Founded by | To 4 shards per server; back to 24 | Checked operations | Failed requests | Moves that refused writes for over 50 ms; over 100 ms |
|---|---|---|---|---|---|
| 24, two runs | `52382ff` | 55 s; 39 and 44 s | 189,000 and 225,000 | None | None of 575 |
| 48 | This version | 83 s; 56 s | 233,000 | None | 107; **6** of 547 |
| 48 | `52382ff` | 83 s; 71 s | 271,000 | **One** transaction got 412 | 64; **4** of 565 |

With 48 servers the cores were oversubscribed, and some requests took up to 2.3 s. No move took over 250 ms.

Three servers on those cores went from 30 to 60 shards in 12 to 34 s, under 2,000 writes and 2,000 queries per second
(`logvec bench agents --cluster-dir DIR --small-only --scale 0.005 --mean-size 5 --rate 0.04 --route`). The machine's other cores were overloaded in all seven runs.
In the four that recorded their moves, **27 of 3,168 exceeded 100 ms**, and none 250 ms, at a write p99 of 27 to 76 ms. In the best run the slowest write took 51 ms.
In the two worst, the median request took five times as long, and one of them refused 2.6% of the writes with 429. It also refused 2.2% of the queries. No answer was wrong.

In virtual time, the slowest write during moves takes 58 ms if the target stalls, and 47 ms on links of 100 Mbit/s (`go test ./internal/state/reshard -v -run WritesWait`).

| Servers, after a founding on 3 | Shards | One plan | System shard's leader | Whole map | Publishing a change | Receiving it |
|---|---|---|---|---|---|---|
| 10 | 30 | 0.06 ms | 0.03% of a core | 5 KB | 0.08 ms | 0.2 ms |
| 100 | 400 | 0.9 ms | 0.5% | 53 KB | 0.7 ms | 0.4 ms |
| 1,000 | 4,000 | 12 ms | 4.7% | 559 KB | 10 ms | 2.5 ms |

Each is the worst of three runs of `go test ./internal/placement/membership -run '^$' -bench GrownCluster -benchtime 5x` on an AMD EPYC. It has no network.
A request to every shard also grows with the cluster: creating a tenant, deleting a tenant or a database, and reading usage or checking `max_stored_bytes`.
For that check a query node sends up to 2,400 reads per second, and above 720 shards 3.3 per shard, unless over 256 tenants share a batch.
