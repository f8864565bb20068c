# Catching up behind requests

## Problem

On nine separate servers, a zone that returned after 60 s read its missed entries at 100 to 225 MB/s per leader, and writes were refused for 25 s.
A run of `8c53c575` at an eighth of that size per server (three servers of one processor, links of 25 MB/s, 680 steps per second) showed three causes.

| Cause | Evidence |
|---|---|
| The minimum rate of `catch_up` doubled every 4 s, whatever the congestion. Nothing bounded the bytes in flight of all groups together | A leader's catch-up rose from 1.2 to 10 and 21 MB/s in three samples of 6 s. Its link then carried 24.8 of 25 MB/s |
| Flushes were in effect unpaced. They started at 24 MiB/s per core, and doubled every 2 s | The first flush after the load filled the links without any fault. The query p99 rose from 10 to 1,278 ms, and a server lost all its shards as a slow node |
| Two lagging followers both counted as needed by the quorum, and a lagging follower's request for WAL space made all flushes urgent | Read from the code |

**The wrong guess was that nearly all missed records are flushed.** With the default `--flush-age` of a minute, the retained entries are those of the last
45 to 60 s. So after an absence of 60 s a plain snapshot is as large as the missed entries. It is small only after an early flush, and that flush uses the same link.

## Options

| Option | Result |
|---|---|
| Install the keys at once, and become complete when the flushes pass them | Not built. It sends the least. But a replica with the longest log and without some payloads could be the only one that can be elected, and would need a new way to fetch them |
| A snapshot that omits the flushed parts of retained entries | Not built. It saves at most half, and needs a new stored format |
| Send from the other follower | Not built. Both survivors of a cell lead half of its shards, so neither has the spare link |
| Hold the library's appends in a queue, as before | The library read up to 6 MiB per group in the Raft loop before the first byte was paced, and read a held probe again at each heartbeat |
| **Withhold applied entries from the library, and flush before a snapshot if that costs less than the entries** | Built. It needs no new message, stored field or cluster version |

An early flush counts half, because it replaces a later one. If the shards' flushes are spread over the time in which they would have been flushed anyway, they add no bytes at all.

Serving one shard at a time, and exempting as many bytes as those shards write, guarantees progress without a growing rate. The former design had to exceed the writes of all shards together.

## What failed

- **Empty probes.** A follower notices that it has diverged by comparing the terms of an append's entries. So a probe keeps one entry.
- **A fixed window of 16 MiB for unpaced transfers.** On a link of 110 kB/s, a learner never caught up, because each append outlasted the silence timeout. The window now follows the round trip.
- **A snapshot for a follower that had restarted on a full disk.** It accepted the snapshot in the 100 ms before its first measurement of the disk, and could not install it. A start now measures the disk first.
