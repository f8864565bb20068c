# F8: a late PUT marked a finished restore as incomplete

**Found by** an independent test of network faults, `late_put_undoes_completed_restore.py`. The store executed a timed-out PUT after the
restore had exited with 0, and the founders refused to start.

**Cause.** Both versions of `restore/state` were written unconditionally.

**Fix.** The first has `If-None-Match`. After a 412, the restore reads the object, and continues if it has its own random ID. That also
refuses the second of two concurrent restores into one destination.

**Test.** `TestDelayedPutLeavesTheRestoreComplete`. **Cost.** None.
