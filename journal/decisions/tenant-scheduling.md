# Charging work to the tenant that causes it

## Problem

One tenant's valid requests could take a node. Five mechanisms each saw a part of the load:

| Mechanism | What it missed |
|---|---|
| A gate in the gateway, and another in the query service | Both took a latency above 25 ms for a busy CPU, so a slow network caused refusals on half-idle nodes. At their limit they refused every tenant |
| A scan limiter | It guessed a cost from the size of the table. A regular expression on 900 documents had the cost 0, and takes seconds |
| A result limiter, and two memory budgets in the gateway | A result was built first and refused afterwards. Tenants shared 4,096 hashed counters |
| A timer probe for cold loads | It was a third definition of a busy CPU |
| None for the catalog | A listing of 48 MiB was copied on the goroutine that answers a shard's barriers |

Package `overload` replaces them with one fair queue, used for admission, CPU, memory and plain semaphores, and one signal.

## CPU

| Option | Verdict |
|---|---|
| Better estimates at admission | Not built. A pattern's cost depends on the documents, from 1 ns to several µs per byte |
| A slot for every request | Not built. It adds a hand-off to each query of the main job |
| **Estimates decide when to yield; measured time is charged** | Chosen. Work below 250 µs takes no lock. A wrong estimate changes the length of a turn, not a tenant's share |

- Go polls the network promptly only while a processor is idle, so one tenant's long work gets half of the processors.
- One more slot is kept for other tenants, because some steps cannot yield, such as sorting an `$in` of 100,000 values.
- Serving a tenant's least advanced request first would make 32 equal requests all miss their deadline. They run in order of arrival after their first 5 ms.
- A computation that waits for an object must not hold a slot. Every such wait calls the context's `Done`, so that frees it.
- The first version raised each tenant's virtual time to that of the last grant. With two slots, the tenant with the shortest steps got 870 ms
  where 1,000 were fair. A tenant may now be 10 ms behind.
- The standard library's regular expressions cannot be interrupted. The fallback after a DFA overflow is now the NFA simulation that builds the DFA.

## Memory

A request grows its reservation in steps: body, decoded form, result, response. Requests that hold some and wait for more can block each
other. The first rule left waiting requests out of the tenant's share. With listings, which grow page by page, that would have let one tenant
take the whole budget. Now exactly one request per tenant may exceed the share.

A forwarded read does not know its size. The owner sends a result above 128 KiB only on a second call, after the first has reported the size
and the caller has reserved it. That repeats the search, so a read that took over 1 s is sent at once.

A burst of 4,000 gets of 0.9 MB still took a node to 6.6 GiB with reservations below 0.5 GiB: each waiting request held a pooled buffer of an
earlier response. Large buffers are now lent after the reservation, and the peak was 0.7 GiB (one run each, on different machines).

## The signal of overload

A saturated Go process keeps its backlog in the kernel's list of ready sockets, where neither the run queue's length nor a timer sees it. The
probe therefore makes a pipe readable, and times the network poller. It runs only while many requests are in progress.

The first threshold was 3 ms, with a floor of 96 requests per processor. On 4 cores at 5,000 steps/s, just below capacity, query p99 was 1,130
and 1,360 ms, against 82 and 266 ms with the old gate. The threshold is now 10 ms, and the floor 192.

The disk cache's fill still follows the latency of warm queries. It refuses nothing, and it should yield to a busy link as well as to a busy CPU.

## Waiting instead of refusing

A refusal costs a quarter of a served request, so immediate refusals leave at most 67% at twice the capacity. A request now waits up to 2 s,
which also absorbs bursts for clients that never retry. `tools/overload/measure.sh`, 4 cores, a new cluster and 30 s per rate, alternately:

| Version | Peak requests/s | At 26,000 offered | Share of the peak | Median of answered queries, ms |
|---|---|---|---|---|
| Refuse at once (`49a45f1`) | 5,851; 11,814; 14,577 | 3,308; 10,247; 14,577 | 57%; 87%; 100% | 230; 129; 209 |
| Wait (`f39b91b`) | 8,160; 11,446; 12,943 | 7,687; 11,012; 12,943 | 94%; 96%; 100% | 1,147; 971; 1,065 |

The host was contended in the first round, and the two commits differ in more than this. The cost is latency under a lasting overload: waiting
requests occupy a client's connection pool, and its other requests queue there.

## The catalog

Listings are read in pages of 256 KiB. A listing of several pages is no longer one snapshot. Starting again after every change would never end
while a tenant creates collections, so it starts again only after a rename, the one change that can hide or repeat a collection.

Large collection metadata is [read from the checkpoint](catalog.md#large-metadata).

## What two reviews found

| Load | Effect | Change |
|---|---|---|
| 32 gets of 100,000 IDs | Another tenant's p99 was 181 ms, and the node took 2.6 GiB. Each part tested every ID, and kept a list for all of them | A charge per part; the unused list is freed |
| 4,096 query vectors that each return 60,000 control characters | 245 MB of rows became 1.5 GB of JSON in one step: p99 3 to 6 s, 2.2 to 2.7 GiB | Responses above 64 MiB are streamed: 68 ms and 1.2 GiB, in one run with separate roles. All on a busy machine |
| 64 clients that replace 1 MB of collection metadata | The WAL filled, and another tenant got 429 | One such command per tenant and node at a time, within its [share of the WAL](backpressure.md#the-end-of-the-wal-budget) |
| One upsert of 50,000 arrays of 200 integers | 1.4 GiB for a body of 80 MB | See below |

## Work that no meter saw

Each figure is the other tenant's p99 in one run of 5 or 6 s, with the cluster on 6 cores of an idle 8-core machine.

| Load | Before, ms | Cause | Change | After, ms |
|---|--:|---|---|--:|
| Updates of 32 collections | 270 | Each view folded on its own goroutine | A fold takes turns, but never fails, because other requests wait for it | 40 |
| 32 gets of 100,000 IDs | 172 | Several `madvise` calls per row. The coordinator split the IDs again for each hedge | Adjacent pages share a call; the coordinator's steps take turns | 97, 21 |
| 32 upserts of 100,000 records | 65, 99 | The page faults of 32 new bodies at once | A body's pages are touched in the tenant's turn | 40, 21 |
| Upserts of 80 MB of integer arrays | 1,028 | Go cannot preempt one `memmove` or `slices.Grow`, and a collection stops the world until it ends. New memory took 1 ms per MiB | `wire.AppendLarge` copies in steps | 61, 115, 57 |

That last load also took a compactor to 3.2 GiB: postings need 32 bytes per array element while they are sorted. A large field with more
than 16 elements per row is no longer indexed, and the peak was 1.2 to 1.5 GiB. Two guesses did not help: a lower priority for the compactors
(53 against 57 ms), and disabling huge pages (within the noise of a busy machine).

In the first full run, `results` and `slow-readers` each gave their sender one 503 at the deadline. A large result that misses the deadline is
now a 429, and work stops 200 ms before it instead of 100. The second run had none.

## Flush memory, admission order and hedges

`c8181b2` against the three changes below, alternately. Three clusters ran at once on disjoint cores of 32. The virtual processors waited
22 to 44 s for the host in each run of the first two pairs, and under 1 s in the third.

| | Before | After |
|---|---|---|
| Query p99 at 18,000 requests/s, ms | 3,178; 1,950; 1,098 | 1,155; 1,729; 85 |
| Answers per second of 36,000 | 17,232; 16,580; 19,149 | 13,273; 16,949; 18,580 |
| `integer-arrays`: compactor, MiB | 2,232; 2,434; 2,499 | 1,997; 2,280; 2,171 |
| `integer-arrays`: other tenant's p99, ms | 193; 54; 33 | 51; 43; 37 |
| `updates-of-collections` | 68; 36; 32 | 35; 30; 32 |
| `ids` | 31; 29; 31 | 27; 26; 26 |

- **Admission.** With 10% of spare capacity, the backlog of a 150 ms pause drains in 1.5 s. Newest first made its oldest requests wait all
  that time, and least usage first did so for busy tenants. Tenants with an ordinary usage are now served in order of arrival, until a request has waited 0.5 s.
- **Flush memory.** Of a live heap of 1.7 GB, four parallel flushes held 388 MB of log, 582 MB of copies of their predecessors' log, and 210 MB
  of postings. They now reserve an estimate, so two run. The peak fell by only a tenth, with one to three more writes accepted. The rest
  was not identified; merges and delta flushes reserve nothing.
- **Hedges** end after 50 ms of metered time. Searches on the shared workers were not metered, and ran twice: see [B59](../bugs/b59-repeated-batch-queries.md).

The guess that compactors cause the latency was mostly wrong. In `integer-arrays` they were idle for the first 8 s. With `nice` 10 for them,
`updates-of-collections` gave 197, 181 and 153 ms against 273, 230 and 245 on a busy machine. A trace there shows a log node's RPC readers and
its Raft loop running 70 to 85 ms in single copies into new memory. With huge pages disabled for all nodes, that load gave 43, 29 and 32 ms
against 108, 119 and 173, but `integer-arrays` gave 505, 255 and 564 against 73, 85 and 76. The runs without them always came second.
Neither setting was changed. Not built: reused buffers for a log node's large entries.

## Uploads and connections

| Load | Before | Change | After |
|---|---|---|---|
| 32 connections with pipelined requests | Other tenant's p99 1,129 ms | Their goroutines never blocked. Each request now waits 1 ms | 24 ms |
| 32 uploads in chunks of one byte | 194 ms | The decoding is metered | 42 ms |
| A chunked upload of 5 MiB in 15 s | 429, "use a cheaper filter" | Each step's waits get a new timeout | Accepted, in a test |

These are single runs of 4 s on a shared machine.

## The gateway's own cost

In `BenchmarkRequest` a small query takes 55 µs with both ends of its socket: 7 µs to parse, 5 µs to render, and about 3 µs for routing,
authentication and accounting. It runs on its connection's goroutine from the first byte to the last. The two copies of its body were left alone.

`get_or_create` is one read of the tenant's catalog, which a [routed](../../docs/operations/routing.md) request finds on its own machine. It reads the data shard
only if the node has not cached the collection's dimension. That cache grew from 131,072 to 1,048,576 slots, so that it outlasts the pause between bursts.
