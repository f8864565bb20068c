# Faults of the object store and the disk cache

## One retry loop

The SDK retried a GET six times within 0.8 s, and only up to the response header. A hedge doubled that. A break in the body was
not retried, and a stall lasted for the HTTP client's 30 s.

| Option | Result |
|---|---|
| More SDK attempts, and a second loop around the body | Not built: the attempts multiply |
| A timeout per attempt from its size | Not built for GETs: 32 requests of 4 MiB on a 50 MB/s link take 2.7 s each, and repeating them adds to the load |
| **One loop, a timeout on progress, 10 s for every request** | Built. A hedge makes one attempt |
| The same with 30 s for writes | Built first, and dropped unmeasured for the sake of one budget |

The test of stale compactors loses 90% of the replies. By arithmetic, a start check of five requests that is repeated as a whole almost never passes there.
Only the one GET that identifies the prefix now precedes a node's requests.

## A view larger than the disk cache

Its download filled the cache with open files, which cannot be evicted, and every later fetch got 429.

| Option | Result |
|---|---|
| Evict blocks of open files | Not built. Readers use mapped bytes without a lock, and would each need a reference per block |
| Let readers exceed the capacity | Not built. It fails on a disk that is really full |
| Close and reopen the view when the cache is full | By arithmetic, 58 MB of downloads per five queries in the reproduction |
| **No download that cannot fit; blocks overflow to memory; then reopen** | Built. 50,000 rows with 90 MB of documents in a 64 MiB cache: 400 of 400 requests succeed |

One request that needs more than the cache and the overflow together is still refused, with a message that names the flag.

## Unreadable pages

| Option | Result |
|---|---|
| `pread` instead of a mapping | Not built: a system call and a copy per value |
| Check the result of `MADV_POPULATE_READ` | Covers only a block's first use, not a page that is read again after eviction |
| A signal handler that fetches the page | Not built: the blocked thread stops the garbage collector that the fetch needs |
| **`debug.SetPanicOnFault` in each goroutine that reads a segment** | Built. A fault outside a registered mapping still ends the process |

A panic interrupts code at any instruction, so a table that was changing is closed, and a search's buffers are not reused. The
first version forgot a mapping when it was closed. The deferred calls before the recovery can close it, so it is now remembered.

## The settings of slow uploads

| Observation | Reaction |
|---|---|
| The response to an upload of 256 KiB or more is late, as behind a buffering proxy | The next may take three times as long per byte, up to a minute. After a timeout it may take twice as long, up to 30 s per 8 MiB |
| An upload above 32 KiB takes over half of its timeout | Fewer uploads of its size, within a factor of 4, run at a time, down to one. The limit grows again while they are fast, or at most 25% slower than alone. Flushes and merges have separate limits. Waiting has no timeout |
| Such an upload times out | The limit restarts at one, unless it ran alone. After a second timeout within 10 minutes, slow uploads stay for 5 minutes at the concurrency that last succeeded |
