# B10: the upgrade hung, or locked nodes out of their directories

## How it showed

Found by the independent tests of cluster procedures and of open leads. In `upgrade_hangs_after_added_node.py`, the second upgraded node
never became ready if the first was an added one. In `swapped_directories_at_upgrade_lock_out_nodes.py`, two nodes refused their own
directories after these had been swapped for one start.

## Cause

A node accepted the ID in the prefix only from a configured peer. It also wrote `--name` into an old directory without evidence.

## Fix

A directory of `49a45f1` adopts the ID of an upgraded prefix that has its marker, unless a node with its name has registered at another
address. The log refuses to open if its stored replicas belong to another name, and the identity file gets the name only after that check.

## Test

`TestUpgradeNeedsNoPeerWithTheClusterID` and `TestDirectoriesSwappedAtTheUpgradeAreRefusedUntilSwappedBack`.

## Cost and limits

None. A directory to which `e462288` has already given the wrong name opens after its `log-identity.json` is deleted.
