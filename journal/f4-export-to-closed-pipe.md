# F4: an export to a closed pipe left its hold and a copy of the data

**Found by** an independent test of the data tools, `export_to_closed_pipe_keeps_deleted_data.py`. After `export - | head`, deleted data stayed in the
object store, and the segments stayed in `TMPDIR`.

**Cause.** SIGPIPE ended the process before its cleanup.

**Fix.** An export ignores SIGPIPE, so the write fails and it exits with 1. SIGHUP, from a closed terminal, now cancels it like SIGTERM.

**Test.** `TestExportToClosedPipeRemovesItsFiles`. **Cost.** None.
