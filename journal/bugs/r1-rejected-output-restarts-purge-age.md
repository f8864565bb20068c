# R1: a deletion during a pack's rewrite restarted the purge age

**Found by** an independent test of a collection's lifecycle, by a model.

**Symptom.** A record was deleted, and later its collection, while a compactor copied that segment to a new pack. The record stayed in the store for about 1.5 times `--purge-age`.

**Cause.** The commit rejected the copy, and dated the new pack's dead bytes from that moment. The collection's manifest, which had the time of the record's deletion, was gone.

**Fix.** From `StateValidation`, a job's plan has the earliest time at which a row of its inputs may have been deleted. A rejected output gives its pack that time, whatever the reason of the rejection. A task that failed without an output does not, so a damaged collection causes no repeated rewrites.

**Test.** `TestRejectedOutputKeepsThePurgeTimeOfItsInputs` fails without the fix. On real processes the record left the store after 43 of 50 s, in 3 of 3 runs.

**Cost.** The leader decodes the manifests of a planned merge once more. A job has one such time, so a rejection can make its pack due earlier than necessary.
