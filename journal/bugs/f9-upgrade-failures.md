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

## Follow-up: 500 at `max_collections`

A query node of `49a45f1` answered 500 instead of 429 once the log nodes were upgraded (`upgrade_catalog_errors.py`), because it does not know
`errcode.QuotaExceeded`. A flag in the command does not help: `49a45f1` and `e462288` send the same command, and `e462288` documents 422.

Their connections differ, because `49a45f1` sends no cluster ID in the TLS handshake. For such a connection the leader now converts the code as it sends the reply.
`Apply` and the recorded result are unchanged. `TestClientWithoutAClusterIDGetsTheEarlierQuotaCode` fails without that.

It costs one more decoding of each creation's result for those clients. A request that a follower relays during a partition still gets 500.
