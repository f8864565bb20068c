# A3: added servers founded a second log

## How it showed

Found by the independent tests of cluster procedures and of the log. Three servers that were added with `--initial-cluster` became ready as
a second set of Raft groups. In `second_founders_overwrite_segments.py`, 14 of 30 earlier collections became unreadable.
`added_nodes_found_second_log.py` shows the same.

## Cause

A founder took the cluster ID from any seed, and created initial replicas because its name had no marker. Nothing compared its configuration
with that of the real founders.

## Fix

The first founder stores names, zones, shard count, replication factor and cell size in `identity/founders`, with a conditional PUT that
precedes its marker. A founder without a marker is refused if its flags differ. A prefix with markers and without that object belongs to an
earlier release. There, a founder without a marker joins with no replica, as a replaced disk does.

## Test

`TestFoundersWithAnotherConfigurationAreRefused`. `TestFoundersJoinTheLogOfAnEarlierRelease` also has a real founder that starts late.

## Cost and limits

Up to five more requests to the object store at the first start of a founder.

## Rejected

- A field in the record of the cluster ID. That is written before a restored state is loaded, so one start with a wrong `--shards` would
  have made the prefix unusable.
- Deciding only after the initial replicas had loaded. Against a cluster of `49a45f1`, the discarded replicas left the node with its own default
  shard count, and it could not join.
- Refusing the ID of a seed, which misses a list that was extended to all six servers.
