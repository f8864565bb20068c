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
- **A flush that kept its low rate while the WAL filled.** A load of small collections into a WAL of 256 MiB fell from 52,000 to 56,000 records per second to 34,000 to 41,000.
  The limit now ends for flushes in progress too, which restored 52,000 to 56,000 (three alternating runs each).
- **A flush rate that falls with each congested interval of the link.** During the first flushes after the load, the query p99 was 391, 237 and 80 ms with it, and 102, 74 and 114 without.
  The WAL probably reached the share at which pacing ends. It was not kept.
- **A snapshot for a connected follower.** A follower that misses one append waits for the next heartbeat. If the entries of those 25 to 50 ms were released and exceeded the fixed cost of a snapshot, it got one.
  `TestReelectedLeaderDoesNotResendItsLog` failed in 30 of 200 runs for that reason. The bytes committed in the last 200 ms no longer count as missed.
- **Measuring a catch-up one group after another.** The test waited 200 ms per group in map order, which added up to 1.4 s at random. On a congested link it exceeded its 11 s in about an eighth of the runs.
  Sampled together, the groups take 9.2 to 9.9 s. Their 20 MB need 8.6 s at 2 MiB/s that doubles in 30 s, and the reconnection and the sampling add to that.
- **A test application that ignored `ReclaimIndex`.** `TestLaggingFollowerGetsRetainedEntriesInASnapshot` retains 2.4 MB in a WAL budget of 2 MiB. In 17 of about 400 runs the follower then waited, as designed, for a release that never came.

## What nine servers added

The first version ran once on nine separate servers. Each leader sent 15 snapshots in 28 s, with 2 to 7 MB/s, and 90 to 110 MB/s in all instead of 150 to 240. Its counters showed two more sources of bytes.

| Source | Evidence | Change |
|---|---|---|
| Standby views of the returned server read their missed records from the other replicas | It received 150 MB/s before any catch-up had begun | A server whose replica lags gets no standby hints. At the small scale, what it received from its peers in the first 6 s fell from 2.9, 6.5 and 6.7 MB/s to 0.6, 0.7 and 1.9 |
| A server counted each flushed byte twice: its local read and its upload | The flush rate grew to 160 MB/s for uploads of about 50 | Local reads are not counted |

## Results

Three servers of one processor, a generator and a store shared four cores of an overloaded machine. The versions alternated, and the new one also had the other changes of its release.

```sh
SERVER_COUNT=3 STORE_COUNT=1 HOST_MBIT=200 LINK_MBIT=200 BENCH_FLAGS='--scale 0.007 --mean-size 5 --rate 0.01375' \
SERVER_FLAGS='--flush-age 60s --processors 1 --wal-bytes 768MiB --query-cache-bytes 600MiB --disk-cache-bytes 700MiB' \
tools/hosts/run_faults.sh OUT 50:silence=zone-2,110:heal,155:mark,158:end
```

The store's link was not limited in these runs. No run failed a query or refused a write.

| | `8c53c575` | New |
|---|---|---|
| Entries and snapshots sent, MB | 348; 395; 350 | 9; 10; 11 |
| The most that a survivor sent in 2 s after the return, of 25 MB/s | 24.8; 24.9; 24.8 | 14.0; 14.1; 14.3 |
| Query p99 in the 45 s after the return, ms | 70; 189; 83 | 40; 47; 20 |
| Query p99 during the silence | 60; 62; 52 | 49; 56; 39 |
| Query p99 of the first 50 s, in which the whole load is flushed | 32; 48; 81 | **102; 74; 114** |
| Query p99 of the whole run | 51; 125; 71 | 51; 56; 51 |

One restart of each zone in turn failed no request, with a query p99 of 171 ms. In the third restart, catch-up was at most 3.2 MB/s of a survivor's traffic.

## What remains

- **A long wave of flushes still fills the link,** and for longer than before, because their rate doubles every 5 s whatever the congestion. The first flush after a fast load is such a wave.
- **A shard has only two current replicas for longer,** about 30 s instead of 15 after an absence of 60 s. A second fault in that time stops its writes until the unpaced catch-up has ended.
- **A short restart can still lead to snapshots.** The choice compares bytes, and ignores the time for which a snapshot waits for its flush. A shard that was flushed shortly before the restart retains few bytes, so a snapshot looks cheaper.
  That may be why one of nine servers needed snapshots after a restart of 2 s, and led nothing for 45 s. The cause of that run was not traced.
- **A step has few bytes to remove.** Its four records have about 7.4 KB, which a server sends to two followers and to the object store. That is 22 of the 24 to 26 KB.
