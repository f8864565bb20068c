# B51: with 1,024 shards, leader discovery saturated idle servers

**Found by** an independent test of operator procedures (`many_shards_never_recover.py`).

**Symptom.** Three servers on four cores used all CPU time after a start or a pause, and 1 of 20 writes succeeded in 99 s.

**Cause.** Each client probed the replicas of every leaderless shard each 25 ms, and `buildRoute` visited every local replica for each probe.
That cost is quadratic in the shard count. `buildRoute` had 70% of the CPU samples, which presumably kept elections from completing.

**Fix.** Above 32 concurrent discoveries, a client's probe interval grows in proportion. A node collects the addresses in its replicas' configurations
once in 25 ms. Those are only hints: the leader, its stamp and the receipt check are not cached.

**Test.** `TestProbeRateIsBoundedForManyLeaderlessShards` counts 10,274 probes in a second without the limit, and allows 2,000.
`TestProbesShareTheMemberAddresses` counts 1,000 scans of the replicas for 1,000 probes without the cache, and expects about 40.
On four cores of an overloaded machine, the script failed 4 of 4 runs with `4c73e20` (3.8 to 4.0 busy cores), and passed 4 of 4 with the fix (1.3 to 1.9), run alternately.

**Tried.** The rate limit alone failed the script twice, beside other load.

**Cost and limit.** With 1,024 concurrent discoveries, a client finds a new leader up to 0.8 s late; with 256, up to 0.2 s.
With compilations on the same four cores, one run of the fix missed the script's 30 s, and was not profiled. In a second such run the slowest phase took 16 s.

## Follow-up: do elections sustain themselves?

Two independent tests counted thousands of elections on shared cores. No storm was shown to outlast its trigger, so no code changed.

- **1,024 shards** (`elections_after_overload.py`). Busy processes took the cores for 25 s. On four cores, elections and errors ended within 5 s after that in four of four runs.
  On two cores they ended within 10 s in one run. In another they continued for the observed 40 s, but had also preceded the trigger, and the cluster got only one of its cores.
  At 100 writes per second, each log node needs about 0.4 cores.
- **300 shards with consecutive backups** (`load_large_registry.py`, one run). Of 1,854 changes of a leader, about 1,700 were transfers, mostly of all shards of one node at once.
  None occurred in 8 s of writes with 192 retained backups and no running one. Stalls of that node are the probable cause. They were not traced.
