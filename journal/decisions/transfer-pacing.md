# Pacing background transfers

The pacers of this entry were replaced by [one controller](background-controller.md).

## Problem

On six separate machines at 16,500 steps per second, the query p99 was 840 ms with idle cores. Each machine's link queued from 40 to
80 MB/s on. A pack left as up to eight PUTs of 8 MiB at the link's full rate, in front of Raft frames and replies. Limiting
whole requests, as the fill and the merges did, leaves each of them a burst.

## Options

| Option | Result |
|---|---|
| A fixed rate | Not built. It is too low for a load phase, or too high for the steady state |
| `SO_MAX_PACING_RATE` | Not built. It limits one socket, and a node has many |
| Queued bytes divided by a target delay | Not built. A pack of 64 MiB would start at the link's rate |
| **1.5 times the mean of the last 30 s, in steps of 64 KiB** | Built. It starts at 16 MiB/s, and doubles every 4 s once it has been busy for 8 s |

The pacer delays the reads of an HTTP body. That slows a GET only once the socket buffer is full, so paced GETs have their own
connections with a receive buffer of 128 KiB. The flushes of a bulk load are not
paced, because a writer is waiting for them.

Flushes are not paced either while the log asks for WAL space, because a fast load of small collections filled the WAL before the
rate had doubled. With `up --servers 3 --wal-bytes 512MiB` on four cores of a busy machine, peerbench loaded 3,000 collections in
17.6, 19.6 and 18.0 s with pacing, and in 8.0, 14.0 and 12.5 s without (alternating runs).

## Readers must not wait for paced requests

The downloads of large segments are paced too. A query that needed a block of a request in flight then waited for that request, which by
arithmetic took half a second, in each of a load's rounds. After a failover on separate machines, cold queries had a p99 of 1.1 s. A reader now
takes such a block over and fetches it itself. The same run showed the fill at its lowest rate of 32 MiB/s, which is too much beside a failover,
so its speculative part now falls to 9 MiB/s.

## Why merges keep their own pacer

`objectstore.Pacer` and the compactor's `mergePacer` look alike, and joining them was examined. They share about six lines, and differ in purpose:

| | `objectstore.Pacer` | `mergePacer` |
|---|---|---|
| Paces | Bytes on a socket | The CPU time of building segments. A blob's writer buffers 64 MiB, so a paced upload does not slow the build of a 32 MiB pack |
| Rate | Follows its own recent rate | Follows the flushes, or `--merge-rate` |
| Under a backlog | Doubles without limit, because flushes must keep up | Stays, because merges can wait |

With the first rule alone, a backlog of merges would by calculation pass 256 MiB/s after 24 s. With the second alone, flushes would have no rate to follow. Both stay.

## Large requests between nodes

Eight machines of 4 cores exchanged the transfers of a staged bulk load over plain TCP with BBR, while each pair measured round trips of 2 KB. Each setting ran for 7.5 s. The ranges are over the machines.

| Setting of the large connections | Round trip to a replica, p99 ms | Median transfer of 1.9 MB, ms |
|---|---|---|
| No transfers | 3 to 7 | |
| Default, twice | 8 to 72 | 17 to 79 |
| CUBIC | 9 to 34 | 19 to 66 |
| `SO_MAX_PACING_RATE` of 25; 50 MB/s | 5 to 20; 6 to 29 | 76 to 79; 39 to 56 |
| Send buffer of 128 KiB | 5 to 13 | 25 to 77 |
| **Send buffer of 64 KiB** | 4 to 7 | 40 to 66 |

A fixed rate would also limit fast networks. A buffer limits the bytes per round trip, and grows with the connection's queue, so a connection that falls behind gets more.
