# One controller for admission and background work

## Problem

At three times its capacity C, `52382ff` answered in seconds and refused almost nothing. Its gate limited the requests in progress to
192 per processor, served the newest first after a wait of 0.5 s, and refused after 2 s. A load balancer has a few thousand connections
per server, which drain in 0.3 s, so neither timeout was reached. The queue stood in the load balancer instead.

Go has no goroutine priorities, and polls the network only when a processor is idle, or every 10 ms. So a Raft message waits behind
every request that has started, and behind each 10 ms time slice of a flush.

## Interface

The controller is `overload.Scheduler`. Its unit of time is the **poll cycle**: the time until a processor has no runnable goroutine and polls the
network. Raft, RPC replies and admitted requests never call the controller, and so come first. Everything else gets a bounded amount per cycle.

| Caller | Call | Contract |
|---|---|---|
| A request, after its header is authorized | `AdmitRequest(ctx, tenant)`, then `Request.Close` | With budget left: one mutex, one map lookup, no timer, no use of `ctx`. Otherwise it waits, fairly by tenant. It fails only in a standing queue |
| A forwarded request | `AdmitForwardedRequest` | Never waits |
| A round of admitted requests | None | A round never waits for admission, and has no queue or refusal of its own. Its CPU time lengthens the poll cycle, which slows admission |
| Work above 0.25 ms | `Meter.Charge`, `Request.ReserveMemory` | [As before](tenant-scheduling.md). It belongs on the request's goroutine, not on a round's |
| Any other queue | `QueueMonitor.ObserveQueue(now, delay, length)` | Returns short, draining, growing or standing. It replaces a queue's own timeouts |
| Background CPU work | `TimeSlice.YieldIfDue()` | Runs for 0.5 ms per cycle, and for at least a third of a processor |

A poll cycle does not see a single goroutine or a link that is saturated while a processor is idle. These calls are designed for that, and not built:

| Call | Contract |
|---|---|
| `ReportDelay(resource, delay)` | Once per round, sync or transfer: the wait of the oldest unserved element. Resources are the round loop, the link to a quorum, the WAL and the object store. A shard without a quorum reports nothing |
| `AdmitWrite(ctx, tenant, contentLength)` | Also takes byte tokens. Their rate is unlimited until the link or the WAL reports a delay, and then follows the committed bytes. Reads pass waiting writes |
| `AcquireTokens(ctx, class, byteCount)` | Classes in order: flush, catch-up, merge, cache fill, scrub, backup. Above their minimum rates they share one rate, which halves while a resource reports a delay |
| `SetBacklog(class, byteCount, deadline)` | Sets the class's minimum rate |
