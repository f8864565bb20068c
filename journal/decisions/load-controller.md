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

A poll cycle does not see a single goroutine or a link that is saturated while a processor is idle. These calls are designed for that, and not built:

| Call | Contract |
|---|---|
| `ReportDelay(resource, delay)` | Once per round, sync or transfer: the wait of the oldest unserved element. Resources are the round loop, the link to a quorum, the WAL and the object store. A shard without a quorum reports nothing |
| `AdmitWrite(ctx, tenant, contentLength)` | Also takes byte tokens. Their rate is unlimited until the link or the WAL reports a delay, and then follows the committed bytes. Reads pass waiting writes |
| `AcquireTokens(ctx, class, byteCount)` | Classes in order: flush, catch-up, merge, cache fill, scrub, backup. Above their minimum rates they share one rate, which halves while a resource reports a delay |
| `TimeSlice.YieldIfDue()` | Background CPU work runs for 0.5 ms per cycle, and for at least a third of a processor. Its prototype showed no gain; see below |
| `SetBacklog(class, byteCount, deadline)` | Sets the class's minimum rate |

## Measurements

[Performance](../../docs/performance.md#overload) has the method and the result. Goodput and recovery meet their targets; the p99 of accepted requests met 150 ms in only two of seven runs.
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

## What failed

- **A standing state that any delay of 50 ms prolonged by 5 s.** On a contended host it refused 0.2 to 5% of the requests at 1.15C and 65% of the CPU. It now needs such a delay for a fifth of the time.
- **Ending a burst whenever the queue had shrunk by a quarter.** Each pause of the clients did that, and nothing was refused for 8 s. The monitor now compares peaks.
- **Blaming the gate for the first results.** The generator stalled for seconds while it opened connections and mapped memory, which takes 0.7 to 2.8 s per GiB on these virtual machines.
- **Ranking tenants by requests in progress**, as the old gate did, was dropped on paper: a flood of short requests has few in progress. The rank is now the admissions in the current cycle.

## Open

- **Saturated links.** With 12 MB/s per log port and 4,400 steps/s, writes had a p99 of up to 8.5 s, and under 7% of the requests were refused. The leader's `maxQueueDelay` and
  `maxStagingQueueDelay` remain. `QueueMonitor` cannot simply replace them: a bulk loader with 16 writers has a standing queue by design, and would be refused. That needs `AdmitWrite`.
- **What ends C** is not isolated. In three traces at 1.15C on a contended host, a collection's mark phase took 116 to 178 ms, once or twice in 5 s, which is 2 to 7% of the time.
  Most runs of over 2 ms were on request goroutines, and none of the eight largest groups was a flush. Page faults of a growing heap are a guess.
- **A hot tenant** still makes the others miss their target; see [above](#a-hot-tenant). Its requests that wait for admission, a CPU slot or pacing each hold a connection,
  and only 16,384 in progress bound them. The limit on a dominant tenant starts after 1 s, with the standing queue. `tools/isolation` was not repeated with it.
- The seven pacers are unchanged.
