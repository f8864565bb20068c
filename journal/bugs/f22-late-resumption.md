# F22: compaction resumed 36 s after a silent outage

**Found by** an independent test of network faults, `compaction_resumes_late_after_silent_outage.py`. The promise is 30 s.

**Cause.** The backoff of 30 s started only when the last stalled request had timed out.

**Fix.** The longest backoff is 20 s, and the duration of the failed attempt counts against it, down to 5 s. A compactor also
acquires no jobs while the store is silent, so an outage no longer raises the backoff.

**Tests.** `TestCompactionResumesWithin30SecondsOfASilentOutage`.

**Cost and limits.** A merge that always fails is repeated every 20 to 28 s instead of 30.
