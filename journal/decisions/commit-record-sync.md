# A commit record before each acknowledgement

**Problem.** A rollback of all holders of a write equals a power loss before it, unless [evidence outside the log disks](../bugs/a24-rolled-back-majority.md#what-remains-undetectable)
precedes the acknowledgement. Periodic records lack the last 0.5 s, and a server's receipts share the disk of its log.

**Design.** With `--commit-record-sync`, a leader adds the write's position to its node's record, and answers after that upload. One PUT is in flight per node, and serves all
shards. So a write waits for the rest of the current PUT and for its own, 1.5 PUTs on average if they all took equally long. A repeated command waits too. After 10 s the answer is ambiguous.
Membership commands are exempt, so placement continues in an outage. The leader's record may be the only evidence, so the [start gate](start-gate.md) needs every voter's record in this mode.

**Measured** with the command in [the manual](../../docs/operations/rollback.md#synchronous-records). Other work kept the machine busy. No run had a failed write or a wrong answer.

| Mode; store | Write p50, ms | Write p99, ms | Query p99, ms | Server cores |
|---|---|---|---|---|
| Off; `s3` | 1.4, 2.0, 1.4 | 7.0, 12.2, 9.7 | 7.1, 12.0, 8.4 | 0.87, 0.73, 0.86 |
| On; `s3` | 82.9, 79.9, 77.3 | 257, 201, 194 | 16.4, 14.5, 6.9 | 0.79, 0.87, 0.91 |
| On; `express` | 19.8, 16.5, 14.7 | 43.0, 35.1, 27.9 | 15.9, 10.5, 5.9 | 0.82, 0.99, 1.01 |

The median write takes two median PUTs instead of 1.5, probably because more writes arrive during a slow PUT.

**Decision.** It is off by default. On S3 it misses the p99 of 50 ms by a factor of four, and it makes the store's outage one of all writes, for a fault beyond the model.

**Not tried.** Several PUTs in flight, to different keys. That could save up to half of the wait, which would still miss the target on S3.

**Limit.** A read can see a write that is not acknowledged yet, and a rollback can still take that one without an error.

**Tests.** `lognode` `TestSynchronousCommitRecordsCoverEveryAcknowledgedWrite` fails without the wait. `rollback_without_receipt_is_undetected.py --commit-record-sync` passed its one run.
