# Warm handovers

## Problem

On nine servers of `8c53c575`, a restart of each zone in turn failed 1.3% of the queries, although no process used half of its cores.
A stopping server gave all its shards away at once, to peers that had neither their views nor their segments. It got them all back 2 s after its start, with an empty memory cache.
The planner's warm-up covered only collections with 10 queries per second. That run logged 1,299 transfers in 25 minutes, for 91 shards.

Its logs were not available for this analysis. A second run of that release, on quieter machines, logged 457 transfers in 16 minutes, with a data load, a zone's loss and a restart of each zone:

| Cause | Transfers |
|---|--:|
| A node that was slow gave up its shards | 112 |
| It got them back | 70 |
| A healthy node gave shards to a slow one, because a second one had become slow | 19 |
| Raft repeated a transfer that had timed out | 45 |
| A server stopped; it got its shards back | 91; 92 |
| Balance, and the return after the zone's loss | 28 |

So 11 verdicts of `leadership.Health` caused over half, and 10 of those were for stalls. Seven lasted 4 s or less. The detectors of the router and of the pool move no leadership.
The survivors of the lost zone led 21 and 10 shards in one cell, and 22 and 8 in another, because earlier slow episodes had changed the standbys.

## Design

| Question | Options | Choice |
|---|---|---|
| Who returns a shard to a node that has restarted or paused? | Raft, to the preferred leader; or the planner | The planner. It adopts every elected leader, so a return is an ordinary handover. A new leader gives it 2 s for that |
| Who knows when the successor is warm? | The planner, from a new field in the map; or the leader | The leader. It has the list of recent views, and one call tells it that they are loaded. No replicated state is needed |
| Who knows that a node has caught up? | Each leader, for its own shards; or the planner, from all reports | The planner, because the catch-up of any shard takes the node's link. It ignores the reports of slow leaders |
| How does a stopping server choose successors? | By itself; or through the planner | The planner, which knows the loads. The reply to its heartbeat says whether any shard can still move |
| Is a stopping server ready while it still leads? | Yes, which saves forwarding; or no | No. A script that polls it after SIGTERM would otherwise restart the next zone too early |
| Does readiness wait for the return of the shards, or for the fill? | | Neither. A load balancer would avoid a leader that is not ready, and the next stop warms its successors itself |
| Which replicas fill their disks? | All three; or the leader and one standby | One standby. The pair has no order, and does not change in an episode |

This deleted the refill period, the replacement of slow standbys, the late campaign of a moderately slow node, and the immediate handover to a slow one.
The planner's test for saturation still stands beside the node's verdict, so there is not yet one signal.

## How soon a slow node gets its shards back

`TestNoisyMachinesGetTheirShardsBackSeldom` runs `Health` and the planner for 25 minutes. Five of nine machines stall in episodes with a median of 10 s, and gaps of 25 s.
That noise is an assumption. The figures are means of eight seeds. *Exposure* is the share of shards and time with a stalling leader beside two healthy followers.

| Rule | From slow leaders | To other cells | For balance | Exposure |
|---|--:|--:|--:|--:|
| `8c53c575` | 218 | 28 | 128 | 2.95% |
| No hold-down after stalls | 717 | 1 | 524 | 1.42% |
| No hold-down, and the planner delays returns by 30 s to 8 minutes | 493 | 1 | 57 | 0.93% |
| The same with a hold-down of 60 s | 139 | 34 | 36 | 2.14% |
| **The old hold-down, and a delay of 2 to 8 minutes after a relapse** | 172 | 30 | 58 | 2.77% |

Two noisy machines in one cell either pass 15 shards back and forth, or keep them through their stalls. No rule avoided both.
The fourth row is better in this model, but marks a node as slow for a minute after one brief episode, and a second fault in that minute then moves nothing.

## One server led a whole cell

Nine servers that lost 1 to 4 of their 8 cores to the hypervisor restarted by zones. In each cell one server came to lead all or most shards, and those servers refused 45,000 requests.
The planner's return delay was the first guess, and was wrong. The planner and `leadership.Policy` disagreed on which voters form a healthy quorum:

| Seen in the logs | Cause | Change |
|---|---|---|
| A stopping server warmed a slow peer, transferred nothing to it, and after 20 s gave all 18 shards to the third | The leader counted itself as healthy, so it refused the planner's choice | A stopping leader does not count |
| That third server then led 31 shards for 45 s, although it warmed the slow peer too | It counted the restarted server, which needed snapshots | A follower that lags does not count |
| Two severely slow leaders each gave 14 shards to one peer, within seconds of the third server's start | They counted that server, but could not yet transfer to it | The same |

The followers of a slow leader may lag because of its link. Such a leader therefore omits only a follower that has lagged ever since its absence, and for at most 30 s.
The planner now also omits a server that is not ready, because it gives that server no shard.
The slow peer had one verdict for over two minutes, probably the hold-down after recurring stalls. That rule is unchanged.

## The standby's bytes

A standby downloads each surviving segment of its shards once, so at most what a server uploads. A pack belongs to one shard, so a GET fetches many segments.
On three servers in network namespaces, the first fill ran at its limit of 4.2 MB/s with 1.2 GETs per second, or 3.5 MB per GET. With full caches it then fetched
under 0.7 MB/s through two restarts and a silent zone. The steady rate of a cache with room for everything was not measured.

## What failed

| Attempt | Result | Change |
|---|---|---|
| The new leader of a shard filled its disk as any owner does | With full caches on nine servers, it evicted the node's own shards, which it fetched again later: 20 to 77 MB/s per server for minutes. A zone's loss had a query p99 of 1,028 ms, against 53 ms before, together with a burst of the catch-up | The fill of an inherited shard evicts nothing for 10 minutes |
| The planner remembered each shard's previous leader | The stopping server often ran that planner | Servers report their cached segments by shard |
| A cold disk was a penalty in the cost of a handover | Uneven request rates outweighed it. In the model up to 8 of 30 shards ended on a cold node | Returns come first, and need no gain of load. At most 1 does |
| A warm-up covered the last minute, at 64 MiB/s | Not run on separate machines. There, bursts of downloads already delayed a probe that bypasses the servers | 15 s, at 32 MiB/s |
| Two-cell tests failed in 8% of their starts, and an additional plan after each election was blamed | They failed as often without it. A plan fell between the joins of three nodes | New nodes enter the plan together |

## Results

Three servers of one core each served 4,000 requests per second on 5,000 collections, and restarted in turn, 4 s after the previous one was ready.
The runs lasted 60 s and alternated, on a machine that was busy with other work.

| | `8c53c575` | Warm handovers |
|---|---|---|
| Queries that waited for a load | 5,185; 5,265; 5,172 | 0; 0; 3 |
| Seconds with under 90% of the requests within 50 ms | 9; 7; 9 | 3; 8; 9 |
| Query p99, ms | 90; 89; 133 | 60; 172; 123 |
| Refusals | 0 | 161; 0; 0 |

The loads are gone, and the late seconds are not. One run without any restart had 3 of them, probably at its flushes. A stop now takes about 4 to 12 s, so two servers carry the load for longer,
at about 80% of their one core. A restart also still starts a new term in every shard of the node.

One collection of 50,000 rows on the same servers, one run each: at 450 queries per second, sharing its reads from 60% of the CPU lowered the p99 from 608 to 43 ms, and the refusals from 17% to none.
