# The packages of the collections service

## Problem

`state/shard` had 6,900 lines: the replicated machine, the compaction planner, admission, the client and the editor of restores. The machine embedded six parts, so every method reached every field.
A new command changed up to three switches and a shared change set.

## Decision

Each part is a package that owns its state, tracks its own changes, and registers its commands, reads and key types. The package comment of `state/shard` lists them. The machine keeps the operations that span parts.
A collection has `Stored`, `Derived` and `Schedule` fields.

The planner's fields stay inside the collection. A table of its own would add a lookup to each append. The compiler therefore does not stop the planner
from assigning a stored field, but `c.Stored.` shows such a line.

## Evidence

A temporary test gave the old and the new machine the same 44,428 commands, from 20 random histories. After each one, their results, checkpoint keys, retained indexes, feeds, maintenance plans and job plans were equal.

Appends take the same time ([figures](idempotency-keys.md#cost)). An idle collection takes 315 bytes instead of 283 (`BenchmarkIdleCollections`, 75 per tenant).
The three structs add padding, and the allocator rounds a chunk of 256 collections up to whole pages.
