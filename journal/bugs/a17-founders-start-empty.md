# A17: founders started empty on a restored destination

**Found by** an independent test of backups.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `restored_cluster_starts_empty_with_missing_endpoint.py` | Ready with no collection; restored segments were overwritten | A missing `restore/state` meant "not restored" | The restore puts a marker on each endpoint. A founder refuses markers or keys without the state, and a state without all its markers |
| `interrupted_restore_starts_empty_cluster.py` | Ready with no collection | `layout.json` preceded `restore/state` | `layout.json` has `is_restoring` until the restore is complete |

A destination that an earlier release filled has no markers. It is refused only if the remaining endpoints have one of `restore/keys/`.

**Tests.** `TestFounderNeedsEveryEndpointOfTheRestore` and `TestIncompleteRestoreHasNoValidLayout`. **Cost.** One empty object per endpoint.

## Follow-up

An independent test of this fix, `founders_start_empty_on_earlier_restore.py`, showed the case of an earlier release. A founder now also refuses a prefix
that has segments, but neither a restore nor a log node's marker. Test: `TestFounderRefusesSegmentsWithoutRestore`.
