# One controller for admission and background work

## Problem

At three times its capacity C, `52382ff` answered in seconds and refused almost nothing. Its gate limited the requests in progress to
192 per processor, served the newest first after a wait of 0.5 s, and refused after 2 s. A load balancer has a few thousand connections
per server, which drain in 0.3 s, so neither timeout was reached. The queue stood in the load balancer instead.

Go has no goroutine priorities, and polls the network only when a processor is idle, or every 10 ms. So a Raft message waits behind
every request that has started, and behind each 10 ms time slice of a flush.

## Interface

The controller is `overload.Scheduler`. Its unit of time is the **poll cycle**: the time until a processor has no runnable goroutine and polls the
network. Raft, RPC replies and admitted requests never call the controller, and so come first. New requests get a budget per cycle: 12 per processor.

| Caller | Call | Contract |
|---|---|---|
| A request, after its header is authorized | `AdmitRequest(ctx, tenant)`, then `Request.Close` | With budget left: one mutex, one map lookup, no timer, no use of `ctx`. Otherwise it waits, fairly by tenant. It fails only in a standing queue |
| A forwarded request | `AdmitForwardedRequest` | Never waits |
| A round of admitted requests | None | A round never waits for admission, and has no queue or refusal of its own. Its CPU time lengthens the poll cycle, which slows admission |
| Work above 0.25 ms | `Meter.Charge`, `Request.ReserveMemory` | [As before](tenant-scheduling.md). It belongs on the request's goroutine, not on a round's |
| Any other queue | `QueueMonitor.ObserveQueue(now, delay, length)` | Returns short, draining, growing or standing. It replaces a queue's own timeouts |

A poll cycle does not see a link, a disk or an object store. [`overload.Controller`](background-controller.md) follows those, and paces background work.

## Measurements

[Performance](../../docs/operations/performance.md#overload) has the method and the result. Goodput and recovery meet their targets; the p99 of accepted requests met 150 ms in only two of seven runs.
A p99 that includes the start of an overload cannot meet it while a burst may wait for 1 s. Below, goodput is in requests/s at 3C, with that p99 in ms, and each figure is one run.

| Change, alone | Without | With | Verdict |
|---|---|---|---|
| Budget of 12 instead of 24, contended host | 1,700 (549) | 9,600 (301) | Chosen. A budget of 6 gave 9,200 (676), and refused a quarter more |
| The budget grows with cycles above 6 ms | 18,100 (150) | 17,700 (219) | Kept, although it may cost tail latency. Otherwise cycles of 20 ms admit only 600 requests/s per processor, a third of C |
| `TimeSlice` in pack builds and Pebble compactions | 17,400 (196); 17,700 (219); contended: 10,600 (185) | 19,200 (129); 13,000 (225); contended: 9,600 (301) | No gain shown; not kept |
| Routing | 10,600 (287) | 17,400 (196) | Forwarded requests need no budget at their owner |
| A standing queue outlasts a quiet second, busy machine | p99 of 120 to 575 per second | 109 to 135 | 3C is barely above saturation, so the queue empties between flushes |

The gate did not change C: the search gave 5,290 steps/s with and without its first version, at 48 to 50% of the CPU.

Beside the loads of `tools/isolation`, the other tenant had no error. On a busy machine, ten loads exceeded its p99 of 50 ms. Eight of those, all but `results` and `integer-arrays`,
ran again on an idle one: 19 to 37 ms, against 16 to 36 ms for `52382ff`. `burst` gave 37 and 28 ms (one run of 5 s each).

## A hot tenant

With 3C on one tenant, single runs gave the others a goodput of 13% at `52382ff`, 64% with the new gate, and 12% at `53a585b`. The first two include that tenant's ordinary requests.
That suggested a regression from lazy timers or from Raft batches of 8 ms. Repeated runs show none: `e92d60d`, which has neither, is no better.

```sh
TMPDIR=/dev/shm taskset -c 6-18 logvec bench --server-cores 0-1/2-3/4-5 --rate 0.1058 --scale 0.002 --warmup 3s --audit-share 0.02 \
    --scenario 0:load=0.6,1:hot-tenant=3,4:mark,14:end --server-binary FILE
```

Each figure is the last phase of one run, with the same generator. Builds and tests kept the machine's load average between 19 and 47, so the figures are below those of an idle one.

| Servers | Others' goodput, % | p99 of their answered requests, ms | Hot tenant's successes, 1,000/s |
|---|---|---|---|
| `e92d60d` | 26; 27 | 929; 516 | 11.2; 11.2 |
| `1e97f9e` | 22; 39; 31; 49 | 1,163; 692; 827; 407 | 10.8; 14.1; 13.1; 13.9 |
| With `--batch-interval=4ms` | 40 | 565 | 13.4 |
| In a standing queue, a tenant gets a quarter of the budget | 61 | 409 | 13.9 |
| **There, a dominant tenant gets one admission per processor and cycle** | 58; 68; 58; 54 | 790; 280; 1,335; 557 | 14.0; 13.0; 12.5; 11.1 |
| There, a tenant has at most 96 requests in progress | 84; 80 | 160; 156 | 10.5; 9.8 |

The gate ordered tenants fairly, but gave the hot one all of the remaining budget, and the others' admitted requests waited behind that work. A tenant is now dominant
while it has two budgets of requests in progress and another tenant has any. That raises the goodput, but shows no gain in the p99.

The fixed limit isolates best, and leaves 13 to 17% of the CPU idle. It was rejected on paper: a tenant whose requests wait for a slow log or object store would keep its own queue standing,
and get 429 from an idle node. It needs a release that follows the CPU's use. A quarter of the budget would also apply to a tenant that is alone.

The p99 of 504 ms at 3C on all tenants does not follow the batch interval either. On the same busy machine, one run each of 15 s gave this goodput and p99:
11,000 (339) at `e92d60d`; 11,600 (346) at `1e97f9e`; 13,900 (532) with batches of 4 ms; 12,100 (462) with the limit on a dominant tenant.

A restored test found another fault. While all waiters were at their limit of requests in progress, a cycle lasted 10 ms, which held the other tenants of an idle node
to 1,200 requests/s per processor. A request that waits only for budget now ends such a cycle.

## Requests in progress

The budget that grows with long cycles also fed back: more requests lengthened the cycle, which raised the budget. Forwarded requests made it worse, because they need none.
The budget is now the difference to a target number of requests in progress, forwarded ones included, and at least a fraction of the usual budget.

Each cell is one run at 3C: goodput in requests/s, and the p99 of answered requests in ms. The busy machine had a load average of 43 to 213, and its runs lasted 13 s. On the idle one the overload
followed 54 s of other load, when the collections [no longer fit in memory](background-controller.md#what-ends-c).

| Budget | Busy machine | Idle machine |
|---|---|---|
| As before | 12,600 (395); 10,200 (317) | 10,000 (155) |
| Never grows | 15,900 (238); 16,300 (218) | |
| Less one per forwarded request | 10,300 (387) | |
| Target of 8 budgets, at least one budget | 16,500 (573) | |
| Target of 8, at least a third | 15,400 (204) | |
| **Target of 6, at least a sixth** | 20,600 (129) | 13,200 (121) |

A budget that never grows would starve requests beside long scans.

The limit on a hot tenant needed a release that follows the CPU's use. The poll delay gives one: while only dominant tenants wait, the gate polls once per millisecond, and the limit rises by 2% if the
poll took under 0.25 ms and otherwise falls by 2%. On the busy machine, one run each:

| Limit on a dominant tenant | Others' goodput | Their p99, ms | Server cores of 6 |
|---|---|---|---|
| One admission per processor and cycle | 62% | 725 | 5.3 |
| **Requests in progress, by polls under 0.25 ms** | 91% | 125 | 4.8 |
| By polls under 0.08 ms | 73% | 240 | 5.0 |

With both changes, all 31 loads of `tools/isolation` ran once for 4 s on the busy machine. The other tenant had no error, and 27 loads passed. The others ran again for 10 s:

| Load | First run | Other tenant's p99 in the repetitions, ms | `d32bbc6`, alternately |
|---|---|---|---|
| `burst` | 71 ms | 47; 64; 49 | 39; 58 |
| `lookups` | 54 ms | 62; 77; 35 | 47; 40 |
| `updates-of-collections` | 58 ms | 49; 49 | 41 |
| `writes` | One 503 for the sender | 29; 24, without a 503 | 24 |

These runs do not exclude a regression of `lookups`.

## What failed

- **A standing state that any delay of 50 ms prolonged by 5 s.** On a contended host it refused 0.2 to 5% of the requests at 1.15C and 65% of the CPU. It now needs such a delay for a fifth of the time.
- **Ending a burst whenever the queue had shrunk by a quarter.** Each pause of the clients did that, and nothing was refused for 8 s. The monitor now compares peaks.
- **Blaming the gate for the first results.** The generator stalled for seconds while it opened connections and mapped memory, which takes 0.7 to 2.8 s per GiB on these virtual machines.
- **Ranking tenants by requests in progress**, as the old gate did, was dropped on paper: a flood of short requests has few in progress. The rank is now the admissions in the current cycle.

## Open

- **Saturated links.** With 12 MB/s per log port and 4,400 steps/s, writes had a p99 of up to 8.5 s, and under 7% of the requests were refused. The leader's `maxQueueDelay` and
  `maxStagingQueueDelay` remain. `QueueMonitor` cannot simply replace them: a bulk loader with 16 writers has a standing queue by design, and would be refused. Byte tokens at the gateway were not built: they cannot bound a leader that many gateways write to, so both delays would stay beside them.
- **The first seconds through HAProxy.** The requests that wait as a burst use up the 8,000 connections of HAProxy and of the generator: one sample had 7,781 waiting requests after 1 s. The backlog then forms before HAProxy,
  in order of arrival, and took 2 s to drain. Refusing sooner would also refuse the bursts that `TestBurstsAreNotRefused` protects. More connections need more than this machine's 20,000 file descriptors, and were not tried.
- **A hot tenant** is limited only after 1 s, with the standing queue.
