# F5: elections postponed an idle shard's flush, purge and first backup

Found by the follow-up of the independent tests' leads. In `elections_reset_purge_and_flush_timers.py`, a rolling restart every 14 s kept a deleted
record in the object store for over 120 s, with a purge age of 40 s.

A leadership continues the clock from the last entry, and a shard that only waited wrote none. Each election started the wait again.

While work waits for the clock, the leader now logs an existing command without effect: an empty maintenance command after an eighth of the flush age
or a 256th of the purge age, and a mark after a twentieth of the first backup's interval. An election loses at most that. With the defaults, that is an
entry per 7.5 s, 5.6 minutes and 3 minutes on an otherwise idle shard. The script's purge then took 35 to 38 s, its flush 56 of 60 s, and its backup 42 of 40 s.

A data shard stops once its log has passed the due time of its oldest tail. In an outage of the object store that tail retains the WAL, and each
entry would cause one more rotation.

Letting a follower count the time since its last entry was rejected: a restart loses it, and leases would expire while the shard has no leader.

Tests: `node` `TestElectionsDoNotRestartTheTimersOfAnIdleShard`; `shard` `TestClockEntriesNeedAPendingTimer`.
