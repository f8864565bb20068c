# Garbage collection settings

## Problem

Go collects when the heap has doubled. That is too often for a new node, whose heap is a few MiB, and too late for a
large one: a log node with a million collections had 735 MB live and 1,437 MiB resident, above the target of 1 KiB per
collection.

## Options

| Option | Result |
|---|---|
| A fixed higher `GOGC` | Not built: it multiplies the large heaps too. |
| A ballast allocation | Not built: it counts against the memory limit and distorts the heap metrics. |
| Recompute the percentage after each collection | Chosen. The heap grows by 256 MiB, or by 40% to 60% of its live size, by role. |

## Measurement

`logvec bench --scale 0.0003 --large-scale 0 --rate 0.04 --duration 8s --warmup 2s` against `logvec up --flush-age 5s`,
alternating `GOGC=100` (which disables the setting) with the default. One node of each role, over its whole life, on a
shared machine with a load average of 40:

| | Collections: query | log | compactor | CPU seconds: query | log |
|---|---|---|---|---|---|
| `GOGC=100` | 16; 18; 18 | 22; 18; 20 | 8; 7; 8 | 11.8; 12.1; 15.0 | 12.9; 12.3; 11.1 |
| Default | 6; 6; 5 | 3; 5; 5 | 1; 1; 0 | 12.0; 14.4; 15.0 | 11.0; 10.0; 11.2 |

The guess was that small heaps collect constantly under load. They do not for long: caches fill within seconds, and the
heap then grows by hundreds of MiB anyway. The floor cuts the number of collections to a third or less, and the change in
CPU and latency is within the noise of this machine. It costs up to 256 MiB per process.

The lower percentages for large heaps follow from the arithmetic above, and their CPU cost at 3 million collections is
not measured.

## Pauses

`debug.SetGCPercent` and `debug.SetMemoryLimit` each stop all goroutines, and both ran after every collection. On virtual machines a collection's own two
pauses had a median of 2 to 9 ms together. A setting is now updated only when it has changed by a sixteenth. The effect on latency was not measured.
