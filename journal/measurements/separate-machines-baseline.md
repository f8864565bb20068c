# Separate machines at `49a45f1`

These are AMD EPYC virtual machines with 4 GiB per core. Their network is a user-space tunnel with a 2 ms round trip and 40 to 240 MB/s per pair,
which costs about as much CPU as logvec does, on the same cores. Some nodes lost up to half of their time to the hypervisor. "Used cores" is the CPU
time of the log, query and compactor processes.

## Scale-out

```sh
logvec bench --scale 0.005 --large-scale 0 --rate 0.06 --duration 100s --warmup 45s --endpoint ...
```

Scale, rate and generators grow with the cluster. Log nodes have 3 cores, query nodes 4 and compactors 2, with `--flush-age 20s --deletion-delay 20s`. The load per node is
fixed, so this shows the cost per query, not each cluster's highest rate. No request failed. These runs predate `--batch-interval`.

| Log, query, compactor nodes | Queries/s | Records/s | Query p50, p99, p99.9 ms | Write p99 ms | Used cores | Queries/s per used core |
|---|---|---|---|---|---|---|
| 3, 4, 1 | 2,969 | 11,567 | 14, 43, 115 | 33 | 4.1 | 729 |
| 6, 8, 3 | 5,935 | 23,216 | 14, 42, 87 | 32 | 8.4 | 710 |
| 9, 12, 5 | 8,930 | 34,667 | 15, 42, 74 | 33 | 13.2 | 677 |
| 18, 24, 9 | 17,843 | 69,264 | 15, 67, 133 | 45 | 25.9 | 688 |

![Query and write latency of the four clusters against their load](scale-out.svg)

## Full load

`agents` at scale 1, with 3 million collections and 268 million records, on 18 log nodes and 37 query nodes of 4 cores and 8 compactors of 3. It has 36 shards,
`--wal-bytes 18GiB --deletion-delay 30s --disk-cache-bytes 21GiB` and no scheduled backups. 50 object stores and 8 generators have their own nodes.
The large collections have their own generator processes:

```sh
logvec bench --scale 1 --large-scale 0 --rate 0.98 --duration 10m --warmup 45s --copies 8 --copy N --state small ...
logvec bench --scale 0 --large-scale 1 --rate 1    --duration 10m --warmup 45s --copies 8 --copy N --state large ...
```

| Requests, 10 minutes | Offered per second | Failed | p50 ms | p99 ms | p99.9 ms |
|---|---|---|---|---|---|
| Queries on small and medium collections | 48,468 | 1.7% | 104 | Failed | Failed |
| Of those answered: from memory | 47,221 | | 102 | 1,835 | 9,372 |
| From the object store | 89 | | 226 | 1,606 | 3,523 |
| A collection's first query | 599 | | 97 | 1,876 | 9,568 |
| Queries on the two large collections | 998 | 52% | Failed | Failed | Failed |
| Writes to small and medium collections | 48,575 | 0.7% | 69 | 5,767 | Failed |

The failures were 429, except for a fifth in which a generator had fallen behind, and 0.2% of 503s and broken connections. The servers used 83 cores: log 18, query 61,
compactors 4. The object stores used 3 and the generators 12. The query nodes were saturated, and a bare TCP round trip to one took 14 ms at the median and 79 at p99
([analysis](full-load.md)). An audit of 1.6 million sampled keys passed. Recall@10 was 1.000 on small collections, 0.99 on medium ones, and 0.98 on those of 10 and 50 million.

With no other traffic, those two collections answered 1,000 queries/s, 60% of them filtered. One generator's p99 was 120 to 280 ms in intervals of 5 s, and the query nodes used about 45 cores.

## Full load with faults

The same cluster at 40% of both rates, with `--bulk-records 20000000` on the second command, and all processes at `nice 15`. A log node was killed after 200 s and a query node after 380 s.

| Requests, 10 minutes | Offered per second | Failed | p50 ms | p99 ms | p99.9 ms |
|---|---|---|---|---|---|
| Queries on small and medium collections | 19,427 | 0.03% | 23 | 174 | 490 |
| Writes to them | 19,420 | 0.01% | 17 | 130 | 420 |
| Queries on the two large collections | 400 | 1.6% | 99 | Failed | Failed |
| The loader's batches: 29,200 new records/s, 17.5 million in all | 35 | 3 in all | 122 | 506 | 1,073 |
| Queries on the loading collection | 108 | 3.0% | 209 | Failed | Failed |

The slowest answer from a small collection took 2.3 s. The disk caches had no room for standby copies of large partitions, so after the loss of the query node
the large collections' queries waited for downloads, with a p99 of 4.5 s in one interval. The loading collection's queries took 2 s or more for its first two minutes, until its partitions had spread.
An audit of 1.9 million sampled keys passed.
