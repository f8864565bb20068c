# F9: the upgrade from `49a45f1` failed requests

## How it showed

Found by the independent test of cluster procedures. In `upgrade_no_handler_503.py`, requests got 503 while the first log node restarted. In
`upgrade_get_or_create_conflict.py`, 118 of 200 concurrent `get_or_create` requests to an old query node got 409.

## Cause

- While a log node obtained its cluster ID, it answered every other method with an error, which an old query node takes as final.
- The catalog refused `get_or_create` of an existing collection with large attributes, and expected a second read that only new query nodes
  make.

## Fix

- That log node closes the connection instead, so the client looks for another leader.
- A command says whether its sender makes the second read. Any other gets the collection, as in `49a45f1`.

## Test

`TestNodeWithoutAClusterIDSendsNoErrorReplyToAProposal` and `TestGetOrCreateOfAnEarlierReleaseReturnsLargeAttributes`.

## Cost and limits

For a command of an earlier release, `Apply` may read one value from the checkpoint. The command changes no catalog state in any release.
Only its recorded result differs between releases, for the 15 s that it is kept.

## Rejected

Answering in `Admit`, where a deposed leader could return a deleted collection.

## Still open

A query node of `49a45f1` answers 500 instead of 429 at `max_collections` once the log nodes are upgraded (`upgrade_catalog_errors.py`), because it does not know
`errcode.QuotaExceeded`. The creation is refused either way. A flag in the command does not help here: `49a45f1` and `e462288` send the same command and read
the same field of the reply, so the old code would also turn the documented 422 of `e462288` into 429 during its upgrade.
