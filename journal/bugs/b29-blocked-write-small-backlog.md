# B29: a write below the backlog limit was refused until the idle merge

**Found by** an independent test of compaction, `write_below_backlog_limit_refused_for_an_hour.py`. With a limit of 6,000 records
and a delta of 600, every attempt to write 5,461 got 429.

**Cause.** A backlog was due only at a fifth of the limit or when idle. A blocked write made nothing due.

**Fix.** If no other drain is due, the leader plans one for a collection in which a write was blocked by the backlog limit within
the last 7 s. The admitter already has that state, so nothing is logged.

**Tests.** `TestBlockedWriteMakesASmallBacklogDue`.

**Cost and limits.** Each poll visits the collections with writes in flight or blocked.
