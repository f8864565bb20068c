# A zone's loss and return, and restarts by zone, on nine servers

## Question

Do catch-up without payloads, warm leadership moves and admission by saturation remove the refusals that `8c53c575` has when a zone returns or restarts?
One machine cannot answer that. Its namespaces share processors and memory, so they carry a fraction of a server's load, and no machine slows down together with its link.
Nine servers are the smallest cluster with several cells at the full load per server.

## Answer

**Not on machines that lose cores to the hypervisor. No run met a query p99 of 50 ms, and the new code still refused requests in four of its seven runs, against seven of eight for `8c53c575`.**
It is usually better than `8c53c575`, but one restart was far worse, and runs of one build differ by more than the builds do. No answer was wrong, and a final audit of the new cluster found all of 566,000 keys correct.

Each pair ran in turn on the same machines, in the order of its numbers, with the two scenarios interleaved. A failed request counts as 10 s. A run has about 2.5 million queries and as many writes.

| Scenario | Build | Query p99; p99.9, ms | Write p99, ms | Failed queries; refused writes | Writes on broken connections | Floor p99, ms | Stolen cores of 72 | Late generators of 8 |
|---|---|---|---|---|---|---|---|---|
| Zone loss 1 | `8c53c575` | 532; 1,868 | 2,753 | 0; 4,223 | 436 | 108 | 10.1 | 2 |
| Zone loss 1 (a) | `8f26b2db` | 266; 1,286 | 692 | 1,308; 1,335 | 499 | 130 | 10.2 | 0 |
| Zone loss 2 | `8c53c575` | 332; 1,171 | 508 | 0; 0 | 778 | 123 | 8.3 | 1 |
| Zone loss 2 | `8f26b2db` | 168; 643 | 237 | 0; 0 | 377 | 58 | 7.8 | 3 |
| Zone loss 3 | `8c53c575` | 403; 3,015 | 1,737 | 992; 6,180 | 953 | 75 | 10.3 | 3 |
| Zone loss 3 | `8f26b2db` | 412; 930 | 582 | 0; 57 | 390 | 83 | 8.7 | 2 |
| Zone loss 4 | `8c53c575` | failed; failed | failed | 51,731; 65,070 | 1,376 | 114 | 10.4 | 1 |
| Zone loss 4 (b) | `d19c8900` | 194; failed | 248 | 5,194; 6,538 | 598 | 33 | 5.6 | 0 |
| Restart 1 | `8c53c575` | 446; 1,384 | 1,581 | 1,573; 9,469 | 2 | 105 | 9.8 | 2 |
| Restart 1 | `8f26b2db` | 1,245; failed | 2,064 | 21,108; 24,191 | 0 | 222 | 11.4 | 1 |
| Restart 2 | `8c53c575` | 913; failed | 2,720 | 18,049; 23,135 | 1 | 84 | 10.6 | 0 |
| Restart 2 | `8f26b2db` | 101; 234 | 110 | 0; 0 | 0 | 54 | 8.9 | 0 |
| Restart 3 (c) | `8c53c575` | 140; 725 | 153 | 1,888; 1,984 | 6 | 58 | 6.2 | 1 |
| Restart 4 | `8c53c575` | 770; failed | 2,802 | 13,212; 19,896 | 153 | 95 | 8.3 | 0 |
| Restart 4 | `d19c8900` | 236; 1,155 | 261 | 0; 0 | 0 | 64 | 8.0 | 2 |

- **(a)** The idle cluster was not paused, and `8c53c575` filled its caches at 50 to 70 MB/s on two servers during the other's run.
- **(b)** The new cluster had been killed and restarted 40 s before the fault, so its memory caches were nearly empty. Its refusals came in the first 10 s of the fault. New binaries were also copied to the servers during the run of `8c53c575`.
- **(c)** The new build has no third restart. The script started its killed servers before their ports were free.

The floor probe shares the links with logvec, and rises when logvec fills one. In a restart of `8c53c575` on the first machines, it went from 25 ms to over 100. So twice the floor is too lenient a limit during a fault.

## Where the time goes

These are two of the new code's three runs without a refusal. The limit is two round trips and a sync. The floor probe's two round trips took 7.0 to 7.6 ms at the median, and the median query 2.3 to 2.4 times that.

| | Zone loss 2 | Restart 2 |
|---|---|---|
| Typical query, ms: in all; waiting for the log; network and client; computing | 18.3; 9.5; 8.7; 0.1 | 16.4; 8.7; 7.6; 0.1 |
| Slowest 1% of the queries, mean ms: in all; log; network and client; loads; queue; computing | 356; 251; 83; 11; 7; 4 | 155; 113; 31; 8; 1; 2 |
| Slowest 1% of the writes, mean ms: in all; log; network and client | 595; 491; 93 | 190; 166; 23 |
| Servers that stayed in service, cores of 8: the process; the rest of the host; steal; idle | 1.2 to 1.6; 0.9 to 1.2; 0.1 to 1.9; 3.1 to 5.4 | 1.1 to 1.6; 0.8 to 1.2; 0.0 to 2.3; 2.8 to 5.8 |
| Their MB/s: sent; received; written | 49 to 58; 65 to 76; 59 to 68 | 38 to 53; 76 to 88; 64 to 84 |

**The servers mostly wait, and the slowest requests wait for the log.** While a zone is away, each quorum has both other servers, so every stall of either delays the whole cell.
Before the fault, the query p99 was 36 to 51 ms in the new code's four runs of a zone's loss. While the zone was silent, it was 307 to 676 ms.

## What stands in the way

| Finding | Evidence | Next step |
|---|---|---|
| A quorum of two has no alternative to a slow machine | The refusals of zone loss 1 came from a server with 4.4 stolen and 0.8 idle cores | Let a quorum use another cell's machines within seconds, or use cells of more than three. Hedged reads cannot help, because they need the same two servers |
| One server led its whole cell | In restart 1, a stopping or lagging server counted toward a healthy quorum, so slow servers passed all shards to one peer. It then refused up to 4,000 requests/s | Fixed in `25fbb668`. In restart 4, which had it, no server led over 18 shards in any 5 s, instead of 31 |
| A restart of 2 s can need snapshots | In restart 1, one server was unready for 44 s | The [choice of a snapshot](../decisions/catch-up.md#what-remains) ignores its wait for a flush |
| A silent node holds requests for 0.6 s | The health check and the connect timeout. That is 0.14% of a run of 145 s, so it sets the p99.9 | Hedge reads in a router |
| The disk caches were too small | 0.5% to 1.6% of the queries waited for the object store. Above 1%, that alone exceeds the p99 | Use one cluster per set of machines, or larger disks |

## Earlier runs, on quieter machines

A first set of nine servers ran one cluster with 69 million records, and was upgraded under load. Each figure is one run.

| Build | Scenario | Query p99, ms | What it showed |
|---|---|---|---|
| `8c53c575` | Zone loss | 53 | No refusal. Leaders sent 150 to 240 MB/s for the catch-up, and survivors led 22 and 8 shards |
| `8c53c575` | Restart, at 5/6 of the rate or more | 131 | No refusal. Cold loads filled the links for 20 s after each zone's restart |
| From `8c53c575` to `5939a31b` | Rolling upgrade | 90 | No failed query. 20 of 2 million writes met a closed connection |
| `5939a31b`, not finalized | Restart | 108 | Warm handovers need the finalization. Standbys thrashed their full caches at 60 MB/s, which `a523ce1a` fixed |

The earlier report of 0.3% failed queries in a zone's loss may have been the generator's: it kept queries on a silent node for 15 s, where HAProxy repeats them. The generator now checks health as HAProxy does.

## Mistakes in the method

- Three runs on the first machines lacked one or two generators, because opening 8,000 connections in series took up to 40 s, or because the cluster was down at their start. `report_run.py` now refuses such a run.
- A finalization cannot be undone, so alternating the builds needed two clusters on the same machines. That halved their disks and memory.
- The figures include the late generators. Without them, the query p99 is 1% to 18% lower, and 39% in zone loss 2 of `8c53c575`. No value falls below 120 ms.

## Method

Nine servers of 8 cores in three zones and three cells, eight generators of 4 cores and 18 object stores of 1. They are AMD EPYC virtual machines with AVX-512, whose network is a user-space tunnel on the same cores.
Each cluster had a million collections, with a mean of 12 records in the small ones, and 333 medium ones. It got 16,500 queries/s and as many writes, which is the full load's rate per server.

```sh
export SERVER_FLAGS='--wal-bytes 4GiB --disk-cache-bytes 6656MiB --query-cache-bytes 9GiB --deletion-delay 30s --backup-interval 0'
RUN="tools/hosts/run_host.sh $HOST data results"
$RUN start
$RUN load small --scale 0.333 --mean-size 12 --large-scale 0 --seed 1 --rate 0.333
$RUN measure loss "$START_TIME" 20:silence=zone-1,80:heal,145:end --warmup 20s    # the network drops that zone's packets
$RUN measure restart "$START_TIME" 10:restart=zone-0,60:restart=zone-1,110:restart=zone-2,160:end --warmup 20s
```
