# Cells of three or of nine

## Problem

When a server of a cell of three fails, two survivors take all its load, and all their replication crosses one link. On nine machines, `52382ff` then had a query p99 of 50 to 560 ms per 5 s.
Loopback does not show that phase, and makes packets cheap. Three questions therefore need separate machines:

1. Do barriers wait behind entries on the remaining link, and are there TCP retransmissions?
2. What do six peers instead of two cost in CPU and packets?
3. Does a data load make any node report a fault?

## Nine machines

[The manual](../../docs/operations/performance.md#cell-size-and-faults) has the method and the summary. These are the query p99 per 5 s in ms, in the order of the runs. `d32bbc6` predates [self-reported faults](node-faults.md),
the load controller and other changes, so its row isolates none of them.

| Run | Before the faults | From the kill | From the stalls |
|---|---|---|---|
| 3 | 60 54 71 63 66 63 69 | 338 251 75 84 55 63 55 52 | 65 62 68 62 52 |
| 9 | 54 61 76 69 51 78 105 | 113 58 52 72 52 55 47 56 | 65 94 63 62 54 |
| 3 | 39 45 48 58 42 43 48 | 137 82 62 188 66 61 70 63 | 117 76 62 78 68 |
| 9 | 60 61 75 79 68 85 70 | 66 68 63 78 66 67 59 65 | 111 120 139 67 47 |
| `d32bbc6`, 3 | 40 38 39 41 44 45 48 | 161 82 106 69 100 110 99 82 | 75 74 65 82 53 |
| 9 | 47 46 56 56 45 49 55 | 67 52 48 61 45 40 38 38 | 68 58 74 46 46 |
| 3 | 27 44 47 34 35 35 51 | 92 72 49 67 48 45 54 46 | 75 50 84 60 80 |

1. In cells of three, the survivors' mean barrier rose from 8-21 ms to 19-40 ms while they sent over 100 MB/s. In a cell of nine it stayed within 4 ms of its former value.
   Retransmissions rose from under 14 per second to 98-172 with both sizes, so they do not explain the difference. That barriers wait behind entries remains likely, but was not isolated. [Later runs](spreading-a-loss.md#the-survivors-link) found log pages for standbys on that link.
2. Six peers cost 13 to 21% more CPU, and 16 to 18% more TCP segments.
3. No node reported its link or its disk. Beside the injected stalls, five of six runs had one report of stalls, four of them during the data load. The one that was examined came from a machine that was losing
   3 to 4.6 of its 8 cores to the hypervisor. Its load began to return after 7 s.

## One machine

| Nine servers, cells of 3 against 9 | Cores before a kill | Query p99, ms |
|---|---|---|
| One core each, 5,000 steps/s, a busy machine | 4.4; 4.3; 4.5 against 4.7; 4.9 | For 2 s after it: 94; 84; 96 against 42; 41 |
| Two cores each, 15,000 steps/s, an idle machine. Three more runs hit a time limit | 8.5; 6.8 against 8.2 | During the replacement: 183; 49 against 22 |

## Choice

Three stays the default. The wrong guess, from the figures of one machine, was that nine is better overall. Its gain lasts for about 20 s per loss, and its cost is permanent: the p99 before the faults was higher in all three pairs.
The hypervisor also withheld more time in those runs, which may be a cause or an effect.

A wide cell needed two changes. A returning node now cancels the unfinished copies within its cell, and otherwise gets the same replicas back. The limit on concurrent moves grows with the cell.

## A kill and a pause on three servers

Two cores each, 4,100 steps/s, files in tmpfs, on a busy machine. These are few runs, and they were not alternated.

| Change | Figure | Before | After |
|---|---|---|---|
| A failed redial starts the election, instead of an overdue heartbeat and two ticks | Query p99 in the second of a kill, ms | 287 | 99; 121 |
| Reads avoid a peer after an unanswered ping, and log calls look for a new leader after 200 ms | Slowest read of a pause, through HAProxy, ms | 1,081 | 889; 840; 1,057; 991 |
| Self-reported faults | Query p99 per 5 s beside stalls of 40 ms | Not recorded per 5 s; 123 over 25 s | 142, 189, 24, 46, 69 |

A pause still costs the election timeout of 600 ms, and then a load of each view that the standby lacks. The stalling server had lost its shards after 3 s, and the p99 stayed high for 3 s more, probably for such loads too.
