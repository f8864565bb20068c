# A query node's memory budget

## Problem

`--query-cache-bytes` bounded only the views. With 256 MiB the process peaked at 821 MiB, and on 16 GiB machines nodes were resident with 15 GiB.
A heap profile of a node with a budget of 340 MiB showed that the views were charged correctly. The rest had three causes:

| Part | MiB |
|---|---|
| Views | 339 |
| Send queues, parser and fetch buffers | 77 |
| Garbage between collections, and pages that the runtime had not returned | 435 |
| Mapped segments and the binary. These are page cache, but count as resident | Up to 558 |

## Options

| Option | Result |
|---|---|
| A fixed `GOMEMLIMIT` at the budget | Not built. A heap that does not fit would be collected continuously. |
| A limit that is recomputed after each collection: the budget, or the surviving heap plus 20% if that is more | Chosen. |
| Views get 70% of the budget, less whatever else survived the last collection, and at least 17.5% | Collapsed. On a saturated machine 450 requests in flight took 150 MiB, the views shrank to 60 MiB, the large collection was reloaded again and again, and that kept the requests in flight. |
| The same with the lowest measurement of the last 10 to 20 s, and at least 35% | Chosen. A burst of requests exceeds the budget instead of evicting. The minimum is now 9%: at 35%, a server with the log state of 3 million collections used 4.6 GiB of a 4 GiB budget. |

The default is 60% of the memory, so views get at most 42%, where they had 40%.

## Result

Anonymous resident memory, sampled every 1 or 2 s under `agents --scale 0.005 --rate 0.02`:

| Budget | Before | After |
|---|---|---|
| 340 MiB, peak with the initial load, three alternating runs | 959, 961, 915 | 587, 544, 561 |
| 800 MiB, the same | | 838, 817, 803 |
| 800 MiB, after the load, one run | | 746 to 796 |

In the runs that kept the time series, the peak was during the load, which has 64 large writes in flight. The price is fewer views for the same flag, and more
collections: at 256 MiB a node had 134 MiB of views, and collected 384 times in about 35 s of traffic and audit.

Preparing huge pages allocated half of the memory as one slice. The runtime zeroes all of an allocation if any of its pages was used before, which touched 16 GiB
in a benchmark process. It now allocates 64 MiB at a time.

## Below the budget

`peerbench mixed` took three times the memory of PostgreSQL. A row of 2,192 bytes with its codes took 3,007 in a view, and the heap doubled
between collections.

| Change | Result |
|---|---|
| Byte codes grow by a quarter, not a half | 3,007 to 2,957 bytes per live row (`TestSlowlyChangingTablesHaveLittleOverhead`) |
| A memtable older than 20 s is rewritten when an eighth of its size is dead, not a half | 2,957 to 2,595. Growing collections never reached the old threshold |
| The same threshold for every memtable | Not built: the hottest collections would copy four times as much, and hold few of the rows |
| The heap grows by eight times its bytes with pointers, from 10% to 100% | Vectors cost a collection almost nothing, so they no longer earn headroom |
| The same with twenty times | Chosen. With eight, 24 servers under `agents` grew by 12% to 15%, collected 0.7 times per second, and spent 6% to 15% of their CPU on it |
| Rerank flushed rows from the disk cache, and drop their float32 vectors | Not built. It would save 60% of a view, but by estimate costs a tenth of a step's CPU in reads, and small views would have to follow every merge |
| Slots for vectors ([small-views.md](small-views.md)); then byte codes grow by an eighth | 2,595 to 2,432 bytes per live row; then 2,405 |
| The heap grows by twelve times its bytes with pointers | Not kept. At 15,000 steps/s for 32 s, in three alternating runs on a quiet machine, memory fell from 9.0-9.1 to 8.1-8.6 GiB (with the smaller byte codes), but garbage collection rose from 4.3-4.4% to 7.4-7.8% of the CPU |
| Vectors in a pool outside the garbage collector | Not built. By estimate it halves the time of a collection, which is 2% of the CPU, but the pool could not return memory after evictions |
