# The stages of a request

## Problem

A request of 0.44 s logged nothing, and no response said where its time went. The runs on separate machines had the same gap: their slowest 1% could not be attributed to the log, a load or a link.

## Design

Each request has one `stages.Timer` in its context. The log client, the disk cache, the view and the queues open a span while they wait. Each instant counts for the first open stage of `load`, `log` and `queue`,
and for `compute` if no span is open. A call to another node is a span whose answer carries that node's stages, and the remainder of the call is not reported.

| Question | Options | Choice |
|---|---|---|
| Parallel work | A timer per branch, joined by the slowest; one timeline | One timeline. A timer per branch needs a change at every fan-out, and one that is forgotten lets the stages exceed the total. Overlapping calls to other nodes are divided by the last answer, which is the slowest branch |
| Requests that share a barrier | Count their wait as `log` | Rejected: after a restart, all but the first request to a collection would blame the log for the object store. The view records when its barrier waited for a load, and the others count that overlap as `load` |
| When to measure | Only with `traceparent`; always | Always, because the log of slow requests and the histograms need the stages of requests that nobody traced |
| The trace ID on other nodes | Forward it | Not sent. Only the receiving node logs a request, so the ID would add 16 bytes to each call for no reader |
| `compute` | CPU time; the remainder | The remainder. It includes the wait of a runnable goroutine and a pause of the machine, so a large `compute` beside a small `cpu_time` in the log means a slow machine |
| Latencies for `logvec top --tenant` | Record a tenant on demand; a third bounded table | The table, because an operator asks after the slow minute |

## Cost

`BenchmarkTracing` runs the timer with one span, the five histograms and the response header. In three runs on a busy machine, that took 0.42 to 0.55 µs without `traceparent`, and 0.63 to 0.96 µs with it.
A step of two requests costs about 400 µs.

The whole build, with the stages and all other changes so far, ran alternately with `8c53c575`: `logvec bench agents --small-only --servers 3 --route --scale 0.001 --rate 0.04 --duration 30s`,
which is 1,980 steps/s on servers of one core each. Other cores of the machine ran other benchmarks. The second comparison ran two clusters at once.

| Comparison | `8c53c575`, CPU per step in µs | This build |
|---|---|---|
| First | 907; 788; 759 | 839; 785; 796 |
| Second | 798, 783; 739, 739; 716, 715 | 789, 781; 742, 739; 760, 765 |

The three pairs of runs with similar waits for the hypervisor differ by less than 1%. In the others, the build that waited longer cost 5% to 8% more.
In the second comparison, the median query took 3.6 to 4.2 ms at `8c53c575`, and 4.0 to 4.7 ms now. That difference was not traced.
