# F39: a slow object store of `logvec up` was opened read-only

**Found by** an independent test of operator procedures.

**Symptom.** `backup create` failed once with 405 "opened read-only" beside injected faults.

**Cause.** `OpenStore` treated a readiness probe's timeout of 1 s as a stopped object store.

**Fix.** While `up` holds its lock, a probe timeout selects the running store. A refused connection still selects the read-only one.

**Test.** `TestOpenStoreFallsBackOnlyForAStoppedObjectStore`.

**Cost.** Commands that only read now also wait for a paused object store.

**Follow-up.** An independent test of the fix restarted the object store as `backup create` began (`backup_fails_after_store_restart_under_up.py`),
which again gave 405. A command that writes objects now skips the probe, and the S3 client's retries cover the restart. The test has a third case for it.
