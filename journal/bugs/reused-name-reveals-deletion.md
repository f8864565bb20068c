# A reused name revealed an unfinished deletion

## Problem

One of eight runs of `tools/historycheck` reported `not_linearizable_family`:

1. A deletion of X, named `name0`, had committed in the catalog, and X's data shard did not have it yet.
2. A restore of the bin entry Y as `name0` committed. Its own answer waited for the deletion.
3. A second restore of Y got 404. That implies step 2, and therefore step 1.
4. A later read of X by ID succeeded.

Every answer executes the unfinished intents that it can reveal, and those were selected by name and ID. The request
of step 3 mentions neither `name0` nor X. The first guess was to add the bin entry's ID to the selection. That is
incomplete, because revealing is transitive. A deterministic test showed the same violation in five forms:

| Command that takes the freed name | Request that observes it without that name |
|---|---|
| Restore of a collection | A restore or purge of the same bin entry |
| Restore of a database | A restore of the same entry under another name |
| Rename | A lookup of the former name |
| Creation, then a swap | A lookup of the other name |
| Fork | The fork count of the source |

## Options

| Option | Result |
|---|---|
| Every answer executes all of the tenant's intents | Complete. One deletion on a data shard without a leader would fail all catalog requests of its tenant, which `TestReaderCompletesInterruptedOperations` forbids |
| Reads by ID wait for a deletion's lock, as writes do | Complete. Reads of a collection would depend on its catalog, and each barrier would check the locks |
| Record in each intent what depends on it | Needs a stored graph, because a successor can be renamed again |
| **These commands do not commit before the intent is finished** | Chosen. No state depends on an unfinished intent, so selection by name is complete |

The swap already did this for unfinished forks, and its own loop is deleted. A sequential client never needs the
second round, because a deletion finishes its intent before it answers.

A creation still commits at once: every way to observe it mentions its name, lists the database, or needs the ID that
only such a request returns.

## What remains

The rule changes `Apply`, so it waits for the cluster version `RecycleBin`. Below that, only the rename exists, as in `52382ff`.
A creation that fits `max_collections` only because of an unfinished deletion does not wait for it. That needs a tenant at its quota and a concurrent deletion.
