# Refuse only while the CPU is saturated

## Problem

On nine separate servers at `8c53c575`, `query node is overloaded` refused up to 1,540 requests/s during a zone's loss and return. The refusing process used 2.6 of its 8 cores, and the message
named a tenant with no request in progress. Each server got 3,700 to 5,500 requests/s, so thousands waited for the log at once, and the hypervisor withheld cores for seconds.

## Cause

The cause was found by reading [the gate](load-controller.md), and reproduced in virtual time (`saturation_test.go`). It was not traced on those servers. Three things combined:

1. The budget per poll cycle was 72 per processor less all requests in progress, and at least 2 per processor once the queue grew. Requests that waited for the log counted, so 8 cores admitted 16 per cycle.
2. A cycle lasts as long as the polling thread needs to wake up. At 4 ms, that admits 4,000 requests/s, which is less than arrived. The queue then stood, and was refused after 75 ms.
3. The exception for idle processors looked at the run queues just after a poll. That poll has just filled them with everything that arrived during the wake-up, so the slower the poll, the busier the node looked.

The limiter of cold loads had the same fault: a poll of 3 ms cut it to a twelfth, whatever the CPU did.

## Options

| Option | Verdict |
|---|---|
| Each wait for the log or a load leaves the count | Rejected on paper. In a true overload nearly all admitted requests also wait for the log, because Raft messages wait for the next poll. The count would be 0, and the feedback that it gives would be lost |
| **A request counts for at most 8 cycles** | Chosen. The CPU serves a request in 4 to 8 cycles. Stalled requests alone now leave two thirds of the usual budget, and no caller has to report its waits |
| Sample the run queues before the poll | Rejected on paper: the gate has just filled them itself |
| The runtime's idle time, `/cpu/classes/idle` | It is updated only by a garbage collection |
| The process's CPU time alone | A node that shares its cores would never count as saturated |
| **The lesser of the process's unused time and the idle time of its cores, over 100 ms** | Chosen. It replaces the sample of the run queues, and is read only while requests wait. A queue counts as an overload only while less than a fifth is spare. A cgroup's quota bounds the process's time, because with 1 core Go still has 2 processors, and the first version never saw such a container saturated |

Each change has a test that fails without it: `TestRequestsThatWaitForTheLogDoNotReduceTheBudget` and `TestQueueBesideSpareCPUIsNotRefused`. They were not timed separately.

## Goodput under a true overload

Three servers had one core each, on an otherwise idle machine, with 1,000 collections of 100 rows and half writes. The builds ran alternately. Each cell has the answers per second within 50 ms in three runs.
The hypervisor withheld CPU time during the first run of the earlier build.

| Offered requests/s | Before | After |
|---|---|---|
| 18,000 | 5,500; 13,500; 11,800 | 12,400; 13,500; 13,700 |
| 27,000 | 8,500; 14,300; 13,200 | 10,500; 13,500; 14,900 |
| 27,000, with three immediate retries | 100; 1,100; 1,200 | 1,200; 1,100; 1,300 |
| 90,000 | Under 100 | Under 150 |

The ranges overlap, so these runs show neither a gain nor a loss.

## Tenant isolation

`tools/isolation` ran for 8 s per load with the cluster on seven cores, alternately with the earlier build. Each cell has the other tenant's p99 in ms in three runs. It had no error in any.
The later build also has other changes of the same day, including the [stages](request-stages.md).

| Load | Before | After |
|---|---|---|
| `regex` | 23; 15; 20 | 22; 19; 16 |
| `small-writes` | 17; 17; 17 | 16; 15; 17 |
| `burst` | 89; 31; 36 | 57; 67; 22 |
| `lookups` | 18; 18; 17 | 32; 28; 29 |

`lookups` is worse in every run, although within its target of 50 ms. Beside a hot tenant on three servers of one core, the others' goodput was 82%, 97% and 98% before, and 97%, 97% and 99% after.

**The threshold of a dominant tenant.** Its limit grew whenever a fifth of the CPU was spare, so it could fill a node to 80%. It now grows only while half is unused (`CPUIdle`), or after a short poll.
Two comparisons ran in the same way, with two measurements in each of three alternating runs, while other cores of the machine ran other benchmarks. The hypervisor withheld CPU time during the values marked *.

| Comparison | Build | `burst`, p99 in ms | `lookups`, p99 in ms |
|---|---|---|---|
| First | A fifth | 63\*, 71\*; 32, 33; 21, 30 | 136\*, 19\*; 23, 22; 32, 25 |
| First | **Half** | 19, 25; 21, 27; 27, 21 | 15, 26; 21, 24; 16, 26 |
| Second | `8c53c575` | 133, 58; 27, 31; 24, 31 | 39, 29; 17, 23; 24, 29 |
| Second | **Half** | 20, 19; 22, 27; 22, 20 | 32, 23; 20, 26; 20, 24 |

With half, `burst` never exceeded 27 ms, and `lookups` is within the range of `8c53c575`. That range is so wide that the regression of `lookups` in the earlier table may have been noise.

## What remains

- The limit on a dominant tenant still counts its requests that wait for the log. It applies only to an excess of arrivals, and grows while the CPU is not saturated.
- The limit of 32,768 requests in progress counts them too, because it stands for their memory.
