# Alternatives to the read barrier, and the shard count

## Problem

A query waits for two round trips (owner to leader, leader to a follower), and then folds the records that came with the
answer. Three other designs could shorten that or make it cheaper.

| Design | Commit | How it works |
|---|---|---|
| Push | `72d258b` | The gateway sends each acknowledged batch to the owner, which folds it if it has no gap. The barrier is still needed, but usually carries no records |
| One-round quorum read | `f8932ee` | The owner reads from the leader without a barrier, and asks a follower for its term in parallel. Equal terms prove that no later leader existed when the read began. Reads share term checks. Anything else falls back to ReadIndex |
| 1 or 24 shards | `--shards` | The default is one per log node: 3 |

## Measurement

`tools/peerbench/compare.sh logvec -- -collections 1000 -load-workers 64 -fixed-rate -start-rate 4000 -confirm-duration 6s`, three
rounds in turn, before Raft batches were paced. The machine was shared and its speed drifted, so the last column divides the servers'
CPU by the generator's, whose work is constant. No answer was wrong. The alternatives were not run under faults.

| Design | Query p50 ms | Write p50 ms | CPU ms per step | Server CPU / generator CPU |
|---|---|---|---|---|
| **Pull, ReadIndex, 3 shards** | 2.0; 1.7; 3.2 | 3.0; 2.5; 4.7 | 1.24; 1.19; 1.34 | 1.81; 1.88; 1.86 |
| Push | 2.9; 2.8; 3.0 | 4.2; 4.2; 4.3 | 1.35; 1.35; 1.39 | 1.93; 1.93; 2.04 |
| One-round quorum read | 1.9; 1.8; 2.1 | 4.0; 3.9; 4.3 | 1.36; 1.28; 1.34 | 1.86; 1.89; 1.89 |
| 1 shard | 2.7; 3.0; 3.5 | 3.9; 4.2; 5.0 | 1.12; 1.17; 1.20 | 1.67; 1.68; 1.66 |
| 24 shards | 2.8; 2.9; 3.7 | 3.9; 4.1; 5.1 | 1.31; 1.30; 1.33 | 1.86; 1.86; 1.77 |

## Decision

- **Pull.** Push costs 6% more: it adds a message per write, where pull uses a reply that is sent anyway. It would
  also fold writes that nobody queries.
- **ReadIndex.** The quorum read has the same CPU, and in runs with a similar write latency it saves about 1 ms of a 50 ms budget. But its
  term checks grow with query nodes times shards, where one heartbeat serves all clients, and it repeats Raft's quorum rule
  outside the library, from a status that is up to one tick old.
- **One shard per log node.** One shard is 10% cheaper, because one leader makes fewer and larger batches, but that
  leader does not scale and its failure stops every collection. Eight per node cost no more than one, because groups
  share frames and syncs: use `--shards` freely for a cluster that will grow.

## Reads at any replica

In a cell, every server has every record in its own log. With `50e2c67` (removed in `8492056`), a server answers the queries that it receives: it asks the leader only for a
read index, waits until its replica has applied it, and reads the tail locally. That helps most without routing, so we measured that case: one cell on separate machines,
`logvec bench agents --scale 0.001 --small-only --rate 0.08 --warmup 14s --duration 15s`, three alternating runs. It was not run under faults.

| Reads at | Cores | Sent MB/s | Memory GiB | Query p50 ms | Query p99 ms |
|---|---|---|---|---|---|
| **The leader** | 4.20; 4.27; 4.28 | 139; 138; 141 | 2.9; 2.9; 2.9 | 13.2; 12.7; 16.6 | 38; 26; 58 |
| Any replica | 4.64; 4.46; 4.29 | 120; 125; 118 | 3.9; 3.7; 3.9 | 13.4; 14.5; 12.4 | 44; 836; 39 |

The hosts were disturbed in the leader's third run and the other design's second. Any replica sends 13% fewer bytes, but saves no round trip, and each server folds and holds every busy view.
It takes 5% more CPU and a third more memory. Routing saves more bytes than that without either cost, so reads stay at the leader.
