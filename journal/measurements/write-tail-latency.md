# The write p99 at 10,000 steps/s follows the WAL's syncs

## Problem

`23b8b16` had a write p99 of 169, 139 and 78 ms, against 50, 19 and 20 ms for `52382ff` ([rounds](../decisions/rounds.md#result)).
The suspects were the wait for the receipts file, longer Raft batches, the two syncs of `state/node-state` per checkpoint, and admission.

## Method

`tools/peerbench/step_cost.py BINARY --flush-age 10s --warmup-seconds 14` on an idle 32-vCPU AMD EPYC VM. The three servers and the object store share one virtual disk
(ext4 without a journal, mounted with `discard`), whose host has other tenants. A temporary patch of `ba39b13` selected each variant by an environment variable.
It logged every `stat` or `pwrite` of the receipts file over 10 ms, and every `fdatasync` of a WAL over 20 ms. No run had an error or a wrong answer.

## Variants

Each row is one run, in the order of execution. The counts cover all three servers, from their start.

| Version | CPU µs | Query p50; p99 ms | Write p50; p99 ms | Slow WAL syncs: count; total ms | Slow receipt calls |
|---|---|---|---|---|---|
| `ba39b13` | 500 | 15; 98 | 14; 157 | 86; 2,256 | 2, of 10 and 11 ms |
| No wait for receipts (unsafe) | 417 | 10; 23 | 10; 21 | 0 | 0 |
| **`52382ff`** | 516 | 7; 73 | 7; **440** | Not logged | Not logged |
| `ba39b13` | 393 | 11; 25 | 11; 25 | 17; 451 | 0 |
| Batches of four round trips, up to 4 ms | 462 | 7; 28 | 6; 47 | 42; 1,415 | 0 |
| No copy of the node state (unsafe) | 414 | 11; 29 | 11; 41 | 41; 1,031 | 0 |
| No sync of receipts (unsafe) | 401 | 11; 24 | 11; 23 | 0 | 0 |

## Disk and tmpfs

On a second VM, a separate process overwrote and synced 4 KiB on the disk every 20 ms. `TMPDIR=/dev/shm` moved the cluster's data to tmpfs. Each row is one run.

| Data on | Version | CPU µs | Query p50; p99 ms | Write p50; p99 ms | Slowest sync of the probe under load, ms |
|---|---|---|---|---|---|
| tmpfs | `52382ff` | 531 | 7; 135 | 6; 132 | 5 |
| tmpfs | `ba39b13` | 441 | 9; 21 | 9; 19 | 2 |
| Disk | `52382ff` | 555 | 9; 28 | 9; 47 | 49 |
| Disk | `ba39b13` | 458 | 12; 28 | 12; 34 | 61 |

With either version on the disk, the probe's syncs took at most 10 ms until about 11 GiB had been written, after 23 and 26 s. They then slowed down, at an unchanged write rate.
In the last run, the slowest syncs of the probe and of the WALs both came after about 29 s. Writeback on the host would explain that, but the host was not observed.
The tail of the first row, which includes the queries, is not explained.

## The device's counters

Six later [runs](../decisions/step-cost.md#result) sampled `/proc/diskstats` every 5 s. In five, of both versions, the time spent in writes rose from 2 to 3 s per interval to 6 to 12 s
for 10 to 15 s, after about 13 GB and at an unchanged 300 MB/s. Their write p99 was 41 to 144 ms. The sixth had no such phase, and 23 ms.
Discards took under 0.3 s per interval, so the deletion of files is an unlikely cause.

## Conclusion

- **The tail is not specific to the new code.** `52382ff` had the worst run, and one binary had both 25 and 157 ms. No code was changed.
- The six instrumented runs have the same order by write p99 as by the total of their slow WAL syncs. Another process's syncs on that disk are slow too.
- The wait for receipts was the wrong guess: no call took over 11 ms, even in the run with 157 ms. A file system with a journal was not measured.
- Slow syncs also occur with short batches, and without the copy of the node state. Admission was not varied.
- Longer batches do cost 4 ms at the median, and save about an eighth of the CPU time.
- One run per variant cannot show a smaller effect, such as one of the receipts' sync on the WAL's.
