# The store's start check, and restores that resume

## Problems

Both were reproduced with an in-memory S3 mock. No real store was used.

- A store that answers 412 to every quoted ETag passed the start check, which sent only preconditions that must fail. The node took
  writes, and then no backup succeeded, nothing was purged, and nothing was flushed after a restart.
- A cluster's restore had the 10 s retry budget of a client's request. It failed after 15 s of `SlowDown` or one `OperationAborted`, and
  its repetition was refused until the destination was emptied.

## The form of an ETag

| Option | Result |
|---|---|
| A flag | The default would stay broken |
| Always send it without quotes | RFC 9110 requires the quotes, so a strict store may refuse or ignore the header |
| After a 412, repeat the same write without quotes | Unsafe: a store that ignores a malformed precondition would apply a write that had just been fenced |
| Select the form in the start check | Commands have no start check, and a node registers while its check still runs |
| **After the first 412, probe both forms on a temporary key** | Chosen. A form counts only if it accepts a current tag and refuses a stale one. A process whose first replacement succeeds sends no probe |

A refusal ends the node, so the check must not take a fault for a violation. It reads the object back after a 412, because a retry finds
its own write, and it needs a violation on three fresh keys, because a delayed attempt can recreate a deleted object.

## Retries

The long budget is a property of the command's store and not of a context, because the disk cache of an export fetches with its own
context. It applies only to an endpoint that has answered once; otherwise a mistyped URL would wait for 10 minutes. Log nodes keep the short
budget for checkpoints, since a pinned checkpoint holds disk space, and `backup create` starts again instead.

## Resumption

A repetition cannot know that the earlier run is dead. `internal/backup/destination.go` has the three rules that make both safe.

| Option | Result |
|---|---|
| Reuse the first run's epochs, so that all keys repeat | Needs byte-equal flushed tails from two runs and two releases. Not chosen; tails and the blobs of moved collections are written again |
| Verify each existing blob before skipping it | Reads the destination twice. A listing with the right size suffices, because the final verification reads every segment, and damage causes a second pass without reuse |
| Delete a damaged copy, and upload it again | A paused run could delete the repaired object. The replacement is conditional instead |
| Identify the backup by its ID and time | Two clusters can share both. The state has a SHA-256 of the manifest |

The old cleanup deleted the prefix of each shard that the restored cluster lacks. With two runs, a paused one could have done that after the
new cluster had added that shard. A run now lists, checks that it still owns the destination, and deletes only what it has listed.
`TestPausedRunLeavesItsRepetitionIntact` pauses a run before each of its requests.

The repetition of a complete restore first exited with 0. That hid the collections that a run with `--skip-damaged` had omitted, and kept a key that the source had
revoked between the runs. Storing both in `restore/state` would have made some repetitions succeed, for no gain, since they change nothing. All are now refused, as at `8c53c575`.
