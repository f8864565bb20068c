# An earlier release's refusal of a pattern could win a hedge

**Found by** an independent test of hedges, as a lead. It was not reproduced on a cluster.

**Symptom.** During an upgrade, a slow read with a large pattern could get 400, although its upgraded owner would have answered.

**Cause.** Every `InvalidArgument` of a hedge counted as the answer of all nodes. Earlier releases cannot decode a pattern above 10,000 instructions.

**Fix.** An error from decoding the filter is no answer, because the receiving node has validated the filter. Earlier releases have no code for it, so its message identifies it.
Other `InvalidArgument` errors still count: otherwise a wrong dimension would get 503 while the owner is stalled.

**Test.** `TestHedgeThatCannotDecodeTheFilterDoesNotEndTheRead` fails without the fix.

**Limit.** Such a pattern still gets 400 while its owner is not upgraded.

**The same mistake in failovers.** An independent test of clients paused the upgraded owner for 0.4 s. For the next 2 s, reads went to a standby with `e462288`, and got its 400
(`large_pattern_fails_beside_earlier_release.py`). That error now causes a failover too, and the test checks it.
