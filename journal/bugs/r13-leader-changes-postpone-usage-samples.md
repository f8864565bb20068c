# R13: changes of the leader postponed the storage sample

**Found by** CI, in which `TestUsageSurvivesSlotMovesAndFailovers` saw the rows from before a deletion 80 s after a crash. It failed in 1 of 150 further runs.

**Cause.** Each leader of shard 1 waited a full minute before its first sample. In the failed run, the leadership moved at the crash and again 25 s later. Changes at intervals below a minute stopped the samples, and so the billed storage.

**Fix.** A new leader samples at the next whole minute, and not in the first minute of its process. Sampling at once was rejected: the other shards of a crashed node are then electing, and the pause is 200 times the sample's duration.

**Test.** `TestShortLeadershipsDoNotPostponeSamples` fails without the fix.

**Cost.** A change of the leader can cause one sample earlier than before.

## Restarts of the leader

An independent test of the fix, by a model, restarted the preferred leader of shard 1 every 40 s, and saw no sample in 242 s. No process lived through its first minute.

**Fix.** A process samples in its first minute too, but that sample does not lengthen the pause, because it may wait for the elections of a start.
A new leader's first sample is at a multiple of 59 s in Unix time. With whole minutes, a restart by cron would interrupt every one.

**Tests.** `TestRestartsOfTheLeaderDoNotStopSamples` and `TestSlowSampleAfterAStartDoesNotLengthenThePause` fail without the fix.

**Cost.** One or two more samples after a start of that node.
