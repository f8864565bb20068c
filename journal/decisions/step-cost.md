# The cost of a step: wake-ups, the Raft library and cache misses

## Problem

After [rounds](rounds.md), a step still took 88% of the CPU time of `52382ff`, 117 allocations and 40 KB of disk writes. The targets are 55%, 40 and 27 KB.

**The first pass missed all three:** a step took 74% of that CPU time, 52 allocations and 30 KB. A [second pass](#second-pass) reached 48 allocations, and saved no CPU time. The [third](#third-pass) has the current figures.

## Result

`tools/peerbench/step_cost.py BINARY` on an idle 32-vCPU AMD EPYC VM, alternately. A trial lasts 47 s, not T1's 120 s. No run had an error or a wrong answer.

| Version | Steps/s | CPU µs | Switches | Allocations | KB written | Query p50; p99 ms | Write p50; p99 ms |
|---|---|---|---|---|---|---|---|
| `52382ff` | 10,000 | 505, 493, 488 | 2.0 to 2.2 | 183, 186, 184 | 30 to 31 | 7; 31, 29, 19 | 7; 96, 108, 41 |
| **With these changes** | 10,000 | **364, 353, 379** | 1.2 | 50, 53, 52 | 30 to 31 | 10; 24, 34, 31 | 11 to 12; 23, 144, 83 |
| `52382ff`, once for 28 s | 16,000 | 439 | 0.9 | 156 | 32 | 12; 108 | 12; 110 |
| With these changes, the same | 16,000 | 382 | 0.7 | 64 | 32 | 16; **156** | 16; 199 |

The gain shrinks near saturation, where the old version batches by itself. **No higher passing rate was shown**; the disk slowed down during the last run.
PostgreSQL was not measured again. Its [earlier](rounds.md#result) 1,189 µs give a ratio of 3.3. Creating the 4,000 collections took 0.9 to 1.0 s, against 0.6 to 0.7.

The earlier 40 KB came from `/proc/PID/io`, which still reports 39 to 43. The device receives 30 KB from both versions, so nothing was gained there.

At 100 steps/s on tmpfs, alternately on 8 cores of a busy machine, the median query took 1.6, 2.5 and 1.9 ms, against 1.6, 1.8 and 2.3 for `52382ff`.
The median write took 2.0, 3.4 and 2.5 ms, against 1.9, 2.2 and 3.2. The differences are within the noise.

### Other routes

`--routes --collections 1000`: 64 requests in flight, one run each, on 8 cores of a machine with a load average above 100. A cell has CPU µs and p50 ms, routed and then unrouted.

| Route | `52382ff` | `d32bbc6` | With these changes |
|---|---|---|---|
| `get_or_create` | 151, 4.4; 242, 5.1 | 149, 5.0; 229, 6.5 | 148, 5.3; 235, 6.2 |
| Get by ID | 258, 4.7; 273, 4.3 | 198, 3.9; 252, 4.0 | 208, 4.0; 236, 4.1 |
| Top 50 | 296, 4.8; 336, 4.4 | 289, 4.8; 368, 5.1 | 274, **5.6**; 392, **6.6** |
| Upsert of 100 | 3,285, 35; 5,972, 51 | 3,230, 37; 5,215, 43 | 3,315, 36; 4,375, 41 |
| Delete by ID | 312, 5.2; 359, 6.0 | 298, 4.9; 335, 5.4 | **440, 7.1**; 324, **6.5** |

Closed loops gain almost nothing, and the bold cells were also worse in a second run. The delayed polls may explain the medians. The routed deletes overlap the flush of the upserts. The cause was [the length of the batches](#closed-loops).

## What the traces showed

`tools/peerbench/step_cost.py` now counts context switches, syncs and packets. The VMs have no hardware counters, so cache misses are inferred from `perf`'s samples.

| Observation | Source | Consequence |
|---|---|---|
| A context switch costs 40 to 60 µs, with the cold caches that follow it | The variants below that differ only in their switches | Count wake-ups, not system calls |
| `perf record` adds about 50 µs to a step | 417 µs with it; 354 and 357 without | The gain of two processors in [rounds](rounds.md#not-built-or-not-kept) compared runs without it to runs with it |
| 85% of the resumptions of requests happen in runs of 16 or more on one thread. 57% of the thread wake-ups run no request | Go execution trace at 8,000 steps/s | Workers per round would remove few wake-ups |
| A query for a busy collection waited for the running barrier and then for its own | The same | It now shares a barrier whose round has not started |
| The receipts file was written two to five times per batch | The same | The leader announces the receipts before it wakes the callers |
| A map lookup takes 0.5 to 1 µs, and an allocation 0.3 µs. No function of ours has 2% | `perf` | What remains is several hundred dependent cache misses in all layers |

## Design

| Change | Why the promises hold |
|---|---|
| **Polls follow the batches** (`rawsocket.PollSchedule`). A server reads its client sockets 1 ms before a batch, and at its first reply, when threads wake anyway. The second poll also gives the arrival rate, which a single poll would hide | It affects only latency |
| **Steady state** (`multiraft/steady_*.go`). Small entries under a stable leader bypass the library. A follower leaves it by restarting the library from its log. A leader cannot be restarted, so it proposes empty entries in place of the real ones, discards their output, and steps the acknowledgments | Term, vote and configuration are constant in it, and no entry is replaced. Messages and records are unchanged. The library recomputes every commit index within 100 ms, and a difference stops the node |
| **A query joins a queued barrier.** The leader clears a flag of the view before it starts the round, and the client clears it when an attempt ends | A query that sees the flag has arrived before the round (I9) |
| **Receipts are announced** to a local client before the replies | A write still returns only after a `pwrite` that covers its receipt |
| **The leader's clock is announced** to a local client when a command arrives. Concurrent writes to a collection then need no confirmation | It is still a reading of that leadership's clock from before the connection check |
| Smaller ones | A message up to 8 KiB is written by its sender if the socket has space. A local read is assembled in its caller's buffer. A standby folds 96 KiB at a time. Request IDs have a flat index. The timer slack is 1 ms |

The first steady follower skipped entries. It discarded the library's first output to drop a heartbeat's answer, and that output also had the committed entries. Leadership transfers
found it. `applyEntry` now checks that indexes are consecutive. The simulation detects an acknowledgment before the sync in 2 of 200 seeds, and a barrier
that is joined too late in 14 of 31. It missed a follower without log matching in 150 seeds, so a direct test covers that.

## Each change

One run each at 10,000 steps/s on an idle VM, with `--flush-age 10s --warmup-seconds 16 --seconds 10`. Equal work differs by about 4%, so **the small changes were not timed singly**.
† marks 9 s of waiting for the host. The two tables are from different VMs.

| Version | CPU µs | Switches | Allocations | Query p50; p99 ms | Write p99 ms |
|---|---|---|---|---|---|
| `d32bbc6` | 425 | 1.69 | 116 | 12.5; 33 | 158 |
| Polls, steady state and shared barrier | 456† | 1.53 | 68 | 10.6; 28 | 29 |
| The same with `--batch-interval 12ms` | 417 | 1.42 | 70 | 17.9; 38 | 53 |
| 12 ms, and a timer slack of 2 ms instead of 0.5 | 399 | 1.12 | 69 | 17.5; 41 | 48 |
| 12 ms, and three processors per server instead of five | 403 | 1.32 | 74 | 16.3; 45 | 55 |

| Version | CPU µs | Switches | Allocations | Query p50; p99 ms | Write p99 ms |
|---|---|---|---|---|---|
| `560218e`, twice | 417, 404 | 1.76, 1.63 | 124, 118 | 10.2, 12.6; 28, 35 | 34, 334 |
| Those three changes, receipts and local buffers | **354** | 1.53 | 64 | 10.9; 26 | 29 |
| The same, but every socket is read at once | 410 | 2.39 | 65 | 8.0; 24 | 23 |
| The same with a timer slack of 2 ms | 338 | 1.12 | 64 | 9.8; 26 | 24 |
| The same with the program's text in huge pages | 357 | 1.53 | 65 | 9.2; 26 | 27 |
| The same with `GOGC=200` and no shrinking of stacks, in twice the memory | 367 | 1.50 | 65 | 10.1; 28 | 44 |

A fold now prefetches the rows that it replaces. Overwriting 4 of 1,000 rows in one of 200 tables takes 19.5, 23.9 and 22.1 µs instead of 22.6, 25.6 and 26.4, alternately on a busy machine.

## Profile beside the roofline

The shares of one profile of the 354 µs version, scaled to that total.

| µs per step | Roofline | Before | After |
|---|---|---|---|
| Client sockets, HTTP, JSON, query routing | 59 | 105 | 98 |
| Raft and apply 27, RPC and TLS 29, barriers and views 19, log client and admission 19 | 25 | 105 | 94 |
| WAL and checkpoints | 27 | 32 | 23 |
| Fold; search | 12; 16 | 28; 36 | 28; 37 |
| Flush, object store, disk cache | 46, with a merge | 33 | 21 |
| Scheduler; garbage collection; other | 0 | 46; 12; 6 | 37; 10; 6 |

The roofline of the second row is too low: AES takes 7 µs, the kernel about 15 for the frames, and three replicas apply each command for 12.

## Not built, or not kept

| Option | Reason |
|---|---|
| Requests as coroutines that a few workers resume | The trace above. Any unexpected wait of one request would also stop its worker |
| Batches of 12 ms | 5 ms more at the median, for a gain within the noise |
| A timer slack of 2 ms | A thread that sleeps before it steals a goroutine keeps the runtime from waking others, so a parallel scan could start that late |
| A larger slack only for the monitor thread | Built. Without `CAP_SYS_NICE` a thread sets only its own, and 4 of 11 other threads inherited the large one |
| Also prefetching the destination of a vector | `BenchmarkMixedSteps` folded in 20.5, 17.6 and 12.2 µs, against 15.3, 13.3 and 12.9 |
| An own Raft implementation | The steady state has its gain, and keeps elections and membership in the library |
| An own HTTP header parser; reading the body in place | The profile bounds them at 4 and 2 µs. Floats and base64 already use AVX2 |
| A standby that keeps bytes | It must fold them before the log drops them, so only overwritten records are saved. The rest moves to the failover |
| No copy of a flush in the disk cache | Not measured. Its merge would download it, which a trial of 120 s ends too early to show |
| `O_DIRECT` for the WAL | Each flush would then read one range per write from the disk |
| A third replica without vectors | Not tried |

## Second pass

The method of [the first result](#result). No run had an error or a wrong answer. The version includes other work that was merged meanwhile.

| Version | CPU µs | Allocations | KB allocated | KB written; sent | Query p50; p99 ms | Write p99 ms |
|---|---|---|---|---|---|---|
| `52382ff` | 496, 464, 473 | 190, 195, 182 | 102 to 103 | 30 to 31; 34 to 35 | 6 to 7; 40, 19, 21 | 91, 35, 72 |
| **With these changes** | **371, 374, 335** | 49, 48, 46 | 56 to 58 | 29 to 30; 34 | 10 to 11; 39, 29, 26 | 113, 52, 27 |

The medians give **78%, so there is no gain** over the first pass. The profile is still flat: the kernel's sends have 9.5%, the scheduler 11.5%,
and no function of ours has 2%. The remaining allocations are one or two per layer, mostly contexts that detached work may retain.

Near saturation, with `--rate 14000 --warmup-seconds 18 --seconds 10`, alternately on another idle VM. Trials last 30 s, so no rate is confirmed as T1 requires.

| System | Passed | CPU µs | Query p99 ms | Write p99 ms | PSS, GiB |
|---|---|---|---|---|---|
| `52382ff` | 0 of 3 | 473, 454, 467 | 452, 107, 71 | 8,225, 227, 71 | 6.4 to 7.0 |
| With these changes | 2 of 3 | 358, 350, 363 | 38, 55, 36 | 38, 178, 47 | 6.5 to 7.2 |
| PostgreSQL 18.6 with pgvector, 5,000 steps/s | 1 of 1 | 1,223 | 7 | 11 | 2.7 |

Nearly all late queries of the second row ended in the first second, or in seconds 22 to 25, when the first flushes by age are due.

### Each change

10,000 steps/s on 1,000 collections, `--flush-age 5s`, 5 s counted, on tmpfs and 8 reserved cores of a busy machine. The unchanged version took 353, 354 and 370 µs, so no CPU difference is established.

| Change | CPU µs | Other effect | Kept |
|---|---|---|---|
| One pool by size class for the log pages of barriers and flushes | 375 | 64 KB allocated instead of 73 | Yes; it replaces three pools |
| That, fewer small allocations, and a probe of short batches each second | 378 | 47 allocations instead of 50; 5.2 packets instead of 5.0 | Yes, after the probe got its backoff |
| Only a chain of wake-ups: each request resumes the next one when it starts, so that one thread runs a batch | 373, 353 | 1.13 and 1.25 switches against 1.17. One query p99 of 135 ms | No |
| Only two processors per server, at 8,000 steps/s | 342 against 386 | Query p99 81 ms against 24 | No |

The chain was to give the gain of two processors without their tail. With it, the switches were divided almost evenly between idle threads,
the network poller, the sleep before a steal, and the runtime's monitor thread. So the requests of a batch are not what wakes most threads.

### Closed loops

`--routes --collections 1000`, routed, one run each on that machine. A cell has thousands of requests per second, and p50 ms.

| Version | `get_or_create` | Get by ID | Top 50 | Delete by ID | 1,000 creations, s |
|---|---|---|---|---|---|
| 6 cores, 8,000 requests: `52382ff` | 14; 4.3 | 13; 4.2 | 16; 3.5 | 19; 3.0 | 0.14 |
| Before the probe | 7.8; 8.2 | 7.7; 8.2 | 8.9; 7.2 | 9.6; 5.8 | 0.18 |
| The same with a timer slack of 50 µs | 9.3; 6.5 | 15; 3.9 | 9.1; 6.5 | 8.0; 7.5 | 0.17 |
| The same without delayed polls in short batches | 7.3; 8.5 | 9.3; 6.6 | 8.6; 6.7 | 11; 5.2 | 0.20 |
| The same with `--batch-interval 1ms` | 45; 1.1 | 60; 0.9 | 24; 2.1 | 43; 1.1 | 0.08 |
| 8 cores, 40,000 requests: `52382ff` | 21; 3.1 | 29; 2.0 | 28; 2.2 | 25; 2.4 | 0.13 |
| **With the probe** | 23; 1.2 | 24; 1.5 | 29; 1.6 | 27; 1.9 | 0.15 |

The guesses, polls and timer slack, were wrong. A client that waits for its replies but uses three nodes arrives at any time in a node's batch, so the arrival meter
counted it. With 21 such clients per node, a duration of 2 µs times the rate has its fixed point at 6.5 ms.

A limit from the requests per batch was not built: 21 in this closed loop are too close to about 42 at 10,000 steps/s. `multiraft.extensionProbe` measures the effect instead.
It reacts after 0.5 to 1.5 s, so a shorter burst gains nothing, and the **p99 of these short runs is still worse**: 9 to 14 ms against 4 to 6.

### Shorter batches on a mostly idle cell

A barrier took 8 ms on separate machines that were 85% idle. The scenario of `TestRaftFramesPerStepOnASlowNetwork` with 5,000 steps/s, a round trip of 2 ms and syncs of 1 ms, on virtual time:

| Variant | Read p50; p99 ms | Frames; syncs per step |
|---|---|---|
| **Default** | 8.0; 11.7 | 0.42; 0.10 |
| A follower answers a read round before its sync | 7.2; 10.6 | 0.58; 0.10 |
| `--batch-interval 4ms` | 7.0; 9.0 | 0.64; 0.16 |
| `--batch-interval 1ms` | 4.5; 5.0 | 3.16; 0.60 |

A millisecond costs 40 to 50% more frames, and that cluster already exceeded its target of cores, so the default stays.

### The scrub and the page cache

A scrub evicted a whole WAL file and read it back at 4 MB/s. A busy log recycles its oldest file sooner, so by the code each file was evicted shortly before
flushes read it. It now evicts 2 MiB at a time. A test shows the reads from the disk; the effect on a cluster was not measured.

## Third pass

The method of [the first result](#result), at `fc7ebd96`, which includes other work that was merged meanwhile. No run had an error or a wrong answer.

| Version | CPU µs | Allocations | KB allocated | KB written | Query p50; p99 ms | Write p50; p99 ms | PSS, GiB |
|---|---|---|---|---|---|---|---|
| `52382ff` | 557, 494, 497 | 178, 180, 183 | 100 to 103 | 30 | 8.3, 8.1, 7.4; 55, 23, 24 | 7.1 to 8.4; 95, 44, 75 | 5.9 to 6.0 |
| **With these changes** | **410, 391, 364** | 43, 43, 40 | 52 to 54 | 30 | 7.9, 8.1, 8.0; 35, 29, 21 | 10.9 to 11.7; 95, 86, 21 | 6.3 to 6.6 |
| PostgreSQL 18 with pgvector, 5,000 steps/s for 10 s | 1,260, 1,131, 1,105 | | | | 1.2 to 1.6; 10, 6, 5 | p99 16, 10, 8 | |

The medians give **79% and 2.9 times PostgreSQL, so there is again no gain in CPU time.** Consecutive runs give 74%, 79% and 73%. The second pass had 3.4 times from one run of PostgreSQL, at 14,000 steps/s for logvec.
What the changes below save, the earlier answers cost. In return the median query is as fast as that of `52382ff` again; the median write is not. No rate was confirmed for 120 s.
At 100 steps/s on tmpfs, in three simultaneous pairs, the median query took 1.4, 1.4 and 1.3 ms against 1.4 each, and the median write 1.7, 1.6 and 1.5 against 1.7, 1.8 and 1.7.

### Simultaneous pairs

Alternating runs differ by up to 20% on these VMs, which had hidden every change below 5%. Two clusters that run **at the same time**, on cores 0-7 and 8-15, see the same
host: the six pairs of the second row below agree within 1.5%. The sides swap between runs. Each has 10,000 steps/s on 1,000 collections, with `--flush-age 5s --warmup-seconds 6 --seconds 6`.
Two trials of the full 4,000 collections saturate one disk, so such a pair needs tmpfs.

| Variant | CPU µs of the variant / of its partner | Difference | Other effect | Kept |
|---|---|---|---|---|
| Large buffers survive garbage collections, and five fewer allocations | 372/376, 383/386, 388/389 | -1% | 41 or 42 allocations instead of 46; 54 KB instead of 60 | Yes |
| Profile-guided optimization | 381/383, 445/441, 418/424, 439/440, 415/415, 426/420 | 0% | A cold build takes 3.5 more CPU minutes | No |
| Three processors per server instead of five | 369/375, 429/425, 365/375 | -1% | 1.1 switches instead of 1.3 | No |
| Two processors | 406/417, 398/423, 340/353 | -4% | Query p50 14 to 17 ms instead of 10 | No |
| `--batch-interval 5ms` | 445/410, 372/366, 406/372 | +6% | Query p50 8.5 to 9.6 ms instead of 9.7 to 10.5; write p50 3 ms less | No |
| **Read rounds are answered before a slow sync** | 457/458, 438/429, 418/405 | +2% | **Query p50 9.0, 7.5 and 7.4 ms instead of 11.7, 9.8 and 9.4.** Query p99 33, 22 and 25 ms instead of 37, 63 and 28 | Yes |

The wrong guesses were two. Unpaired runs on a busy machine had suggested 7% for profile-guided optimization. And the [second pass](#second-pass) had seen 11% for two processors in one unpaired run.
Fewer threads and fewer calls both gain almost nothing, so the cost is neither in cache lines that move between cores nor in instructions. By elimination it is in misses of the data caches and the TLB:
a first access to an object takes 0.25 to 0.45 µs in `perf`'s samples. The VMs have no counters that could confirm that.

Three changes were not timed singly:

- **Checkpoints.** At 66 MB/s and a flush age of 20 s, a WAL of 2 GiB stays at the half from which entries are reclaimed. That caused two checkpoints per second, 2.5% of the profile. Up to 62.5% of the budget they now follow
  each sixteenth of it, or 2 s.
- **The poll before a batch** was timed from the previous batch. Both batches start about 0.5 ms late, so a trace showed it 1.9 ms before its batch. Each batch now sets the timer, and the trace shows 1.6 ms.
- **Two closures** are pooled, which leaves 40 allocations on 1,000 collections.

### Answers before the sync

A trace of one server showed its queries ending with its writes, 3 to 5 ms into a batch. A follower kept its answer to a read round for the frame after its sync, which waits for all peers and takes 1 to 3 ms for 600 KB.

| Who answers at once | Frames per step at 8,400 steps/s, with a round trip of 2 ms and syncs of 1 ms | Read p50 there, ms |
|---|---|---|
| Nobody | 0.21 | 8.8 |
| One follower per leader, always | 0.25, above the limit of `TestRaftFramesPerStepOnASlowNetwork` | 7.9 |
| **That follower, while the wait exceeds 1.5 ms and a round trip** | 0.21 | 8.8 |

The follower is the leader's successor in the order of names, so all groups of a leader share one frame. If it is slow, the other one still answers after its sync.

### Profile beside the roofline

One profile of `8690f083` on 3,000 collections, with `--flush-age 20s`. The shares are scaled to 380 µs.

| µs per step | Roofline | Measured | Largest parts |
|---|---|---|---|
| Client sockets, HTTP, JSON, query routing | 59 | 100 | The kernel's sends 28 and receives 7; JSON 21, of which decimal vectors 3 and base64 3; the header parser 5 |
| Raft and apply, RPC and TLS, barriers, log client | 25 | 110 | The kernel 15; TLS 12; three applies 14. No other part has 5 |
| WAL and checkpoints | 27 | 36 | Syncs 8; checkpoints 10 |
| Fold; search | 12; 16 | 24; 32 | The standbys' folds 6; the scan 8 |
| Flush, object store, disk cache | 46, with a merge | 29 | New pages of the page cache 8 |
| Scheduler; garbage collection; other | 0 | 35; 8; 7 | |

| Not built | Bound from that profile | Why |
|---|---|---|
| A third replica without vectors | 5.5% and 6.6 KB of disk writes | It is the only way found to 27 KB that costs nothing later. It needs a fallback to full copies for DUR-1, and its own fault tests |
| No copy of a flush in the disk cache | 2.3% and about 4.5 KB | Each merge would [download its inputs](cache-fill.md#a-server-caches-its-own-uploads) instead, after the end of a trial |
| An own header parser | 1% | It would replace a maintained parser where errors allow request smuggling |
| Parsing in buffers that stay in the cache; one copy less per entry and per frame; no `stat` per write of the receipts | 0.2% to 0.5% each | |

Together these give about 10%, so **55% is out of reach of this design** on these machines.
