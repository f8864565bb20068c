# Three intermittent tests of the log

Each cause was in the test.

| Test | Cause | Fix and check |
|---|---|---|
| `TestUpgradeUnderFaults`, seed 38 | `Finalize` waits for the next heartbeat of every node, but its timeout equaled the heartbeat interval. Attempts 1.25 s apart have only four phases. The error called running nodes silent | The timeout is one interval longer, and `Finalize` reports its timeout. 40 repeats and 350 seeds passed |
| `TestEmptiedDisksDoNotFormANewCluster` | The first write needs two nodes, so the third could stop before its marker, and later create its initial replica | It waits for convergence. A group that has committed has markers on a majority, so late founders get no quorum; a new test covers that |
| `TestFaultyLeaderDelaysAlignedPeersByHalfAnIntervalAtMost`, with the race detector | On virtual time a node could stay exactly one network delay behind its peers. Its batch then arrived at the instant of the sync deadline, in every epoch | The delay is 1 µs shorter. 300 runs passed |

Two guesses about the last one were wrong. The leaders were on different nodes. Starting the loads 1 µs apart did not help, because a peer's frame ends a batch and so restores the offset.

## A test of the replacement delay

`TestByDefaultReplicasMoveAfterSecondsAndCellsChangeAfterMinutes` failed in 13 of 885 runs on busy cores. It read the age of a node's last heartbeat at the instant of the node's stop.
In each of 19 late runs among 2,400, another heartbeat arrived after that read, so the test counted its 16 s from a second too early. It now reads the age 5 s later, with the same limits, and passed 1,260 of 1,260 runs.
