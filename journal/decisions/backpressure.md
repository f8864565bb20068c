# Backpressure for clients that never retry

## Problem

The backlog must never pass its limit, but Chroma's clients treat 429 as a failure, and a backfill would stop at the first one. The
backlog also falls in steps, one per commit, so a writer that is on average slow enough can still meet the limit.

## Design

Three stages, in `internal/shard/admission.go`:

1. Above 80% of a limit an append is delayed. The delay grows with the square of the excess, so a writer settles where it matches
   the drain rate, and nothing estimates that rate.
2. At the limit, 32 appends per collection wait (at first four, which would refuse most writers of a parallel loader), for at most 7 s after the collection became blocked. That covers the lease of a crashed
   compactor (5 s).
3. Everything else is refused at once, so that an open-loop overload holds little memory.

The first formula charged each append for its own records. On paper that gives N writers N times the rate, so that eight clients reach the limit
where one does not. It now charges for all of the collection's records in flight, which bounds their total rate until the 3 s cap
applies. The first formula was not measured with several writers.

## `--compaction-rate`

It exists to reproduce a slow compactor. The cap is applied by the scheduler, not by sleeping in a job: a sleeping job would hold a slot and
retain the log. A throttled collection is flushed as deltas of about one second of work each, and each is indexed when its time has accrued.

## Measurements

- Virtual time, one client without retries, a rate of 100 and a limit of 2,000: 10,000 records load without an error in under 90 s, and
  neither the limit nor the rate is exceeded (`TestClientWithoutRetriesFinishesThrottledLoad`).
- Real processes on a shared machine, `--compaction-rate 5000`, 30,000 records/s offered by `logvec bench bulk` for 45 s: from the 15th second the
  backlog stayed between 219,200 and 223,300. No write failed, and bulk writes took up to 3.1 s. The other collections' writes had a p99
  of 35 ms, and their queries 22 ms. A run of ten minutes was not made.

## Limits

A new leader does not count the appends that its predecessor admitted until it has applied them. Tenant bytes are limited per shard, not per cluster.

## The end of the WAL budget

Stopping the tenant with a quarter of a shard's tail missed every command that leaves no tail: catalog changes, unfinished uploads, and
records of collections that were then deleted. While another tenant's one unflushed record retained the WAL, those filled it, and that
other tenant got 429 (`TestNoTenantCanFillTheWAL`).

| Option | Verdict |
|---|---|
| Delay catalog commands above 16 KiB from 75% | The first version. Smaller commands filled the WAL as well |
| Record each tenant's bytes per WAL file | Exact, but work on every append of every replica, for a state that is rare |
| A rate in proportion to the free space | While nothing is flushed, the space still tends to zero |
| **That rate from 70%, and from 85% one share that is not renewed** | Chosen. Below 70% it costs one comparison |

A share is an eighth of the free space. With N leaders on one WAL, a tenant takes N/(N+8) of what was free at 85%.
