# R7: a change feed's cursor expired before its documented lag

**Found by** an independent test of a collection's lifecycle, by a model.

**Symptom.** A consumer that read a page every second got 410 at a lag of half of `--purge-age`, instead of 5/8.

**Cause.** A feed records its cursors by period, and the lag counted from the period's start. Another consumer can have started it up to a quarter of the cursor age earlier.

**Fix.** The leader's policy adds one period to the limit, and keeps it below the age at which a merge purges. `Apply` is unchanged.

**Test.** `TestCursorIsValidUpToTheDocumentedLagAndNotUntilThePurge` fails without the fix. The script on real processes passed 3 of 3 runs.

**Cost.** The IDs of deleted records stay up to 15 minutes longer for a lagging consumer, still within `--purge-age`.
