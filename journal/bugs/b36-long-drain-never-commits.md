# B36: a drain of more than five minutes never committed

**Found by** an independent test of operations, `drain_above_five_minutes_never_commits.py`. A drain that uploaded 1.3 GB at 4
MB/s was canceled after 300 s, and repeated from its first byte.

**Cause.** The job's timeout measured its duration instead of lack of progress.

**Fix.** Each uploaded part restarts the timeout, and so does a commit that waits for the preceding flush.

**Tests.** `TestJobThatKeepsUploadingOutlivesItsTimeout`.

**Cost and limits.** Downloads do not count as progress, so a drain must complete its first part within five minutes.
