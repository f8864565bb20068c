# Limiting cold loads

## Problem

The limit of 512 loads per node had been tested in virtual time, where a load costs no CPU and no bandwidth. On real nodes a `wake` burst
never reached it: the node ran out of CPU or network first, every query became slow, and the request limit then refused warm and cold alike.

## Measurements

Five times the `wake` burst on one machine with three query nodes, one run per row. "Other" queries are those of `agents`. The 6-core machine ran 3% of the full
load in its first two rows and 2.5% with a slower fill afterwards, and the 8-core machine 4%.

| Machine | Limit | Cold answered per second | Other queries refused | Writes refused | p99 of answered warm queries |
|---|---|---|---|---|---|
| 6 cores | 512 | 750 | 62% | Not limited yet; p50 1.3 s | 7,045 ms |
| 6 cores | 24 per core, with the fill's window | 910 | 44% | 8% | 1,344 ms |
| 6 cores | The same; no hedge or prefetch behind waiting loads | 990 | 34% | 4% | 594 ms |
| 6 cores | **The same, lowered under CPU pressure** | 750 | 1.6% | 0 | 240 ms |
| 8 cores | Not lowered | 1,220 | 48% | 18% | 737 ms |
| 8 cores | **Lowered** | 960 | 2.6% | 0.1% | 395 ms |

Lowering the limit gives up a fifth of the cold answers and keeps nearly all others. At the normal burst both refused nothing, and the lowered
limit had the worse warm p99 in both pairs (69 against 50 ms, and 153 against 116), which single runs cannot tell from noise.

## The signal

The request limit reacts when even the fastest warm query takes 50 ms, which is too late for this purpose. A lower latency threshold would throttle loads for good
on a slow network. The limiter instead sleeps for 10 ms while loads run, and takes a wakeup that is 3 ms late as a queue for the CPU. It does not see a full network.

## What is left

- With empty caches, the background fill raised the warm p99 from 47 to 153 ms on a machine that is this full. Its pause needs eight GETs in flight, and these
  small nodes had about five. The fill now also slows down while warm queries take 20 ms. No gain was shown: on a contended host, three alternating runs of `tools/wake.sh empty` had a warm p99
  of 1,958, 195 and 101 ms before and 881, 381 and 71 ms after. Runs on 6 shared cores followed the other work: 59 to 426 ms without the rule, and 253 to 463 ms with it.
- On separate 3-core machines with round trips of 3 ms, before the limit adapted, a burst of 5% of the full size had a cold p99 of 203 ms and no refusal, and three times that
  burst saturated them. Warm queries had a p99 of 58 to 93 ms there without any burst, so the remaining runs used one machine.
- A fifth of a loading node's profile is `memmove` into new memory, and an eighth is writing the disk cache.

## Cold large collections

After its codes were loaded, a query fetched 256 KiB for each row, on a link that the background download filled.
`go test ./internal/query -run ModelledLink -cold-rows 500000 -v` runs a node in virtual time behind a modelled link of 250 MB/s with
25 ms to the first byte, so it has no CPU time and no latency spread. One run each, at 50 queries/s after the first answer.

| Block | Download | First answer, ms | p50; p99, ms |
|---|---|---|---|
| 256 KiB | Unrestricted | 800 | 619; 1,784 |
| 256 KiB | Yields | 788 | 670; 2,050 |
| 16 KiB | Unrestricted | 736 | 131; 315 |
| **16 KiB** | **Yields** | 732 | **79; 196** |

Yielding alone gains nothing, because the queries' own bytes fill the link. It has two parts. The download's window is halved
while rows are fetched, which is the gain here. It also pauses during loads, which one partition cannot show; a prototype with eight
partitions gave its first answer after 4.2 s instead of 6.1. It does not pause for single rows, because it is what ends the need for them.
It reads across the blocks that queries have fetched, and so stays at one GET per 4 MiB.
