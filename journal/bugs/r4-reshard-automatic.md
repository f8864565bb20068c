# R4: `cluster reshard --automatic` always failed

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** The command said that `--shards` or `--automatic` is required, so a count that was set by hand could never become automatic again.

**Cause.** `markAlternatives` replaced all annotations of the flag, including that of its group. No test used the flag.

**Fix.** It adds its annotation, for every command.

**Test.** `TestReshardRequiresExactlyOneOfItsFlags` failed before the fix.

**Cost.** None.
