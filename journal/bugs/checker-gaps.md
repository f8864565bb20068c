# The history checker missed two kinds of violation

## Problem

An independent check of `8c53c575` planted violations, and `tools/historycheck` missed two kinds. Both matter before any change to routing or reads.

- It let an unkeyed write without a response apply at any later time. The product promises that such a write never follows a later write to the same data, once its close has arrived.
- It missed a write that was applied despite 503 in two of four runs.

## Abandoned writes

The model already had that rule for status 504, so it now takes the time from which the rule applies: the response for a 504, and the end plus `-close-delay` without a response.
The rule alone would have checked almost nothing, because clients waited 100 s and only a killed node ended a request. So an eighth of the groups' unkeyed writes have a timeout, log-uniform from 1 ms to 2 s.

Writes of blocks and lanes are not abandoned. Their close can wait behind unsent bytes while a node is paused, and the promise begins only when it arrives.

## Refused writes

Two causes combined. A third of the 20 falsified upserts had a key, so their repetition succeeded and nothing was wrong. And other writers could overwrite the rest before any read.
The client now reads the group directly after a 429 or 503, and the plant skips keyed writes.

## Result

In four runs each, `plant_violations.py` reported `applied_503` and the new `late_abandoned_write` every time, and nothing for the control.
A run of 98,000 operations under 15 pauses, kills and emptied caches, with slot moves, had no violation. It had one pool server, which the fault injector no longer starts twice.
