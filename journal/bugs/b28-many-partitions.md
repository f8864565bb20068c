# B28: a collection with 1,024 partitions stalled every shard

**Found by** an independent test of compaction, `many_partitions_stall_all_log_nodes.py`. Writes to other collections got 503, 504
and 429, with no fault.

**Cause.** A job had one task per partition. For each task, `Apply` planned all merges against all running tasks, and compared the
whole old and new manifests.

**Fix.** The leader plans at most 32,768 divided by the manifest's entries tasks per collection and job, and at least 8. That also
bounds the reply of `getJob`. The derived queues are updated once per collection and command. `replaceEntries` skips equal
partitions, and `publishChange` is linear. Their results are unchanged.

**Tests.** `TestJobsOfManyPartitionsAreBoundedAndComplete`. `TestTrimmedPartitionsContainEveryChange` checks the equivalence.

**Cost and limits.** Such a collection needs more jobs, each of which reads the shared deltas. A task still decodes and encodes
the whole manifest. Installing all tasks at once was rejected, because the feed and the split must stay those of earlier releases.
