# F40: unread commit records stop all deletions

**Found by** an independent test of the fix of A37 (`unreadable_commit_record_stops_deletions.py`). It is a regression of `b6297a1`.

**Symptom.** One object below `commits/` answered 500, or each store request of the log nodes took 1.6 s. After a rolling restart, a deleted document was still stored at five times `--purge-age`.

**Cause.** A leader plans deletions only after its node has read the records. The listing and every GET must succeed within one timeout of 3 s, and a node replaces its own record only after that.

**Open.** No fix has been tried. The read in the background needs no such timeout. The change stays, because without it a restart deleted segments that a recovery needed.
