# F4: an export to a closed pipe left its hold and a copy of the data

**Found by** an independent test of the data tools, `export_to_closed_pipe_keeps_deleted_data.py`. After `export - | head`, deleted data stayed in the
object store, and the segments stayed in `TMPDIR`.

**Cause.** SIGPIPE ended the process before its cleanup.

**Fix.** An export ignores SIGPIPE, so the write fails and it exits with 1. SIGHUP, from a closed terminal, now cancels it like SIGTERM.

**Test.** `TestExportToClosedPipeRemovesItsFiles`. **Cost.** None.

## Follow-up

Found by an independent test of this fix.

In `blocked_export_ignores_signals.py`, an export on a full pipe ignored SIGHUP and `--timeout`, because a blocking write observes no context.
Another goroutine now writes to standard output, at the cost of one copy. Test: `TestTimeoutEndsBlockedExportOutput`.
