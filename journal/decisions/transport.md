# Transport between nodes

## Problem

A query costs two internal calls (gateway to owner, owner to log leader), and a write costs one plus Raft's
messages. The CPU budget for one query and one write together is about 0.4 ms. A unary gRPC call with an 8 KiB
body was measured at 78 to 153 µs of server CPU alone (`peerbench floor-rpc`), so three of them use up the budget.

The transport also has to tell "never sent" from "sent, no reply", because that decides between 503 and 504, and it
has to notice a paused peer in under a second without treating a slow handler as a failure.

## Options

| Option | Result |
|---|---|
| Unary gRPC | Rejected on the figure above. |
| gRPC streams carrying batches | Not built. Call IDs, batching, error classes and liveness would still be ours, on top of HTTP/2 framing and one more copy and goroutine per direction. |
| Own frames on `crypto/tls` | Chosen; about 840 lines. `BenchmarkCall8KiB` (8 KiB each way, TLS, 64 callers, client and server on the same 4 cores of a shared machine): 24.9 µs per call, 5 allocations. |

The two figures are not a like-for-like comparison: the gRPC figure is the server's CPU with a small reply and no TLS.

## Details that mattered

- `crypto/tls` makes one write system call per 16 KiB record. A buffer below it sends a whole batch at once.
- Silence is counted in checks, not in elapsed time. A process that wakes from a pause would otherwise blame every peer.
- A write into the socket buffer is no proof of life, because a paused peer's kernel accepts it. Only received bytes and
  full 512 KiB chunks count.
- Frames queue while a connection is being made. If the handshake fails, none of them left the process, which is what
  makes a refused connection a definite rejection.

## Background transfers

A follower that returned got up to 6 MiB per group at once, and snapshots ran at the speed of the link. On the test machines, a node's p99 exceeds
50 ms from 40 to 80 MB/s sent, which its ordinary traffic nearly reaches.

The first guess was that smaller socket buffers on the bulk connections would keep the link's queue short. Mean time of a 32 KiB call beside 6 MiB in flight
on another connection, through `tc qdisc add dev lo root tbf rate 400mbit burst 64k latency 200ms`, three runs each on a shared machine:

| Socket buffers | BBR, ms | Reno, ms |
|---|---|---|
| Automatic | 6.5, 6.5, 6.7 | 13.6, 14.2, 11.9 |
| 128 KiB | 6.0, 5.7, 7.1 | 7.8, 8.0, 8.1 |

BBR already keeps the queue short, and a small buffer would limit distant peers, so this was dropped. Instead a busy node limits the rate (`catch_up.go`).
In virtual time, 16 MiB then take over 1.5 s, and less when the node is idle or the follower is needed. The effect on latency was not measured on separate machines.

The first version lifted the limit whenever a group's commits were late. On separate machines a shard then stalled for 1.7 s while its node sent snapshots, probably
because a briefly saturated link lifted the limit. It is now lifted only for a voter that the quorum needs, and for the successor in a handover.
