# B19: a cluster with changed addresses did not return from a restart

## How it showed

Found by the independent test of cluster procedures. In `moved_founders_hang_after_power_loss.py` and
`up_grown_cluster_hangs_on_new_port.py`, restarted replicas polled old addresses for ever.

## Cause

Frames and the placement map carry new addresses only between confirmed replicas, and a confirmation needs the addresses. The only other
source was `--initial-cluster`. It lacks added nodes, and it replaced correct stored addresses at every start.

## Fix

An address in `--initial-cluster` replaces the stored one only if it has changed since the last start. While a replica waits for a node, its
host sends an empty poll to every seed once a second, and takes the address at which that name answers.

## Test

`TestMovedFoundersReturnFromAPowerLoss` and `TestRestartedNodesFindEachOtherThroughSeeds`.

## Cost and limits

One small call per seed and second while a replica waits. Nodes that move at the same time [need a common seed](b43-moved-added-nodes.md).
