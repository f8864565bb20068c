# N1: the first count after a large write timed out on a busy machine

**Found by** the conformance test `test_client_batches_of_4096_dimensions_are_accepted`, in 1 of 12 runs.

**Symptom.** `count` got 503 after 10 s. Without competing processes it takes 0.4 s.

**Cause.** The read of the 133 MB batch failed with "peer was silent for 750ms", and began again. The log node copied the reply while it held the mutex of the send queue, so it could not answer pings. The client also counted its own allocation of the body as silence. The two shares were not measured separately.

**Fix.** A reply above 32 MiB is copied before that mutex is taken. Only time within a read of the socket counts as silence. After an election, a bulk read stays with a former leader that names its successor.

**Tests.** `rpc` `TestLargeReplyIsCopiedWithoutTheMutexOfTheQueue` and `lognode` `TestBulkReadKeepsItsProgressAcrossAnElection` failed before the fix. With 32 busy loops on the cluster's four cores of a shared machine, 4 of 9 counts failed before. Afterwards 0 of 6 failed, in 3.5 to 7.3 s, and no transfer ended by silence. The machine's other load was higher in the first runs.

**What remains.** The count still transfers the whole batch, and a hedge transfers it a second time, so a slow enough machine reaches the deadline.

**Cost.** None found.
