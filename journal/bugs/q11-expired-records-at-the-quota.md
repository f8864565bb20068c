# Q11: expired records kept a tenant at its storage quota for 45 minutes

Found by an independent test of the life cycle of records, by a model. Writes got 422 although all records of the tenant had expired.

Only a request that reaches the shard logged an expiry, or a timer after a 32nd of the purge age. The gateway refuses a write at the quota before that.

The purge request that follows each measurement at the quota now logs the tenant's due expiries, up to 256 per shard. They are then flushed and merged like deletes. A collection with a tail is
listed only once its expiry has been due for the flush age, so that the same ones do not fill every list. Below the quota, an idle collection's expired records still count as stored until the timer.

Test: `shard` `TestPurgeRequestLogsTheExpiryOfAnIdleCollection`. The script's write was accepted after 4 s, as after a delete.
