# B30: `logvec up` could not reopen its directory after a removal

## How it showed

Found by the independent test of cluster procedures. In `up_fails_after_cluster_remove.py`, no flag opened the directory after `logvec
cluster remove`.

## Cause

The supervisor started every log node of its layout. The removed one exited because its name is retired, which failed the start.

## Fix

Once its object stores run, the supervisor reads each log node's marker, and omits the retired ones. That also opens directories in which an
earlier release has removed a node.

## Test

`TestUpReopensItsDirectoryAfterARemoval`.

## Cost and limits

One GET per log node at each start. With `--servers`, the HTTP ports of the later servers move down by one.
