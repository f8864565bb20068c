# One controller for background work

## Problem

Seven pacers shared one machine, and none knew of the others. Four derived their rate from a throughput, so they sent more as the load rose. None limited CPU time:
in a trace of `d32bbc6` at 1.5C, one indexed flush took 171 of 300 ms of both processors, and a Pebble compaction ran unpaced beside another. C is 5,300 steps/s on three servers of 2 cores.

## Design

[The manual](../../docs/internals/background-work.md) has the rules.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a class's minimum follows its backlog | It doubles with the time for which the class uses its rate, which settles where the class is busy for two thirds of the time | Bytes and a deadline. A compactor sees only the jobs in its slots, and not the log's backlog |
| The signal | Each resource's latency above its recent minimum | The latency of queries. A log node and a compactor have none |
| CPU work | 0.5 ms per poll cycle | A sleep per slice, which wastes an idle processor. `runtime.Gosched`, after which the runtime does not poll the network |
| Concurrent uploads | A window per endpoint and size class | One window in the controller. One slow stripe would fill it |
| Queries against merges on other machines | Each process measures the time to the first byte of its own GETs | Reports through the placement map, which take seconds |

The last rule has only a unit test. No run with a saturated object store and large collections has checked it.

## What ends C

Each row is one run on an idle 32-vCPU AMD EPYC, with files in tmpfs. Cells have the p99 in ms and the used cores of 6.

| | 1.5C, seconds 6 to 16 | 1.5C, to 30 | 1.8C, to 44 | 2.1C, to 54 |
|---|---|---|---|---|
| `d32bbc6` | 655; 4.4 | 56; 3.3 | 166; 4.2 | 537; 5.1 |
| The controller | 35; 3.1 | 40; 3.2 | 80; 3.7 | 442; 5.2 |
| And the [target for requests in progress](load-controller.md#requests-in-progress) | 38; 3.0 | 35; 3.0 | 70; 3.7 | 582; 4.6 |
| And newest first from a wait of 15 ms | 30; 2.9 | 24; 2.8 | 393; 3.4 | 315; 4.8 |

The [repeated comparison](overload-tail.md#result) also includes other changes to the request path. Its p99 at 3C did not improve. 3C is now only a little above saturation, so the
burst period, with waits of up to 1 s, probably fell into the measured seconds: two runs had no refusal in the first 3 s. A higher load was not run.

Traces and `perf` on a busy machine show what remains:

1. **The collections outgrow the benchmark's heap budget of 1,800 MiB** after about 35 s. Loads of evicted collections then took 10% of the CPU, garbage collection 8%, and page faults and the release of
   memory at the limit 5%. Allocation rose from 200 to 700 MB/s per server.
2. **A collection every 2 to 3 s** takes about 60 ms of marking and 35 ms of sweeping. Both processors are then busy for about 250 ms.
3. **The kernel runs both of a server's threads on one core.** Runs of almost exactly 8 ms in the traces were first taken for page faults. `perf record --switch-events` showed a thread that was preempted by its
   sibling for one or two ticks of 4 ms while the other core had none of the server's work. Waits of 4 ms or more occurred 195 and 74 times in two samples of 6 s.

## Cold queries

`tools/wake.sh` ran once at `--scale 0.004` with the same query rates, on 12 cores of a busy machine, with files in tmpfs. No query failed. Cells are the p99 in ms.

| Scenario | From the disk cache | From the object store | Warm |
|---|---|---|---|
| `store` | 9.4 | 76 | 7.3 |
| `disk` | 11.4 | | 8.8 |
| `empty` | 15.5 | 81 | 19.5 |
| `empty-kill` | 15.9 | 82 | 15.9 |
| `excess`, at 1,000 instead of 2,000 cold queries/s | 19.8 | 86 | 19.3 |

A load from the disk cache adds about 0.5 ms to the median, so its tail is that of warm queries. The fill copies this small data set within seconds, so few queries read the object store.
With `--no-fill` and 8,000 steps/s, the machine was saturated, and a load limiter that shrinks from a poll delay of 8 instead of 3 ms changed nothing.
