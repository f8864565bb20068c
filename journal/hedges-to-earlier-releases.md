# An earlier release's refusal of a pattern could win a hedge

**Found by** an independent test of hedges, as a lead. It was not reproduced on a cluster.

**Symptom.** During an upgrade, a slow read with a large pattern could get 400, although its upgraded owner would have answered.

**Cause.** Every `InvalidArgument` of a hedge counted as the answer of all nodes. Earlier releases cannot decode a pattern above 10,000 instructions.

**Fix.** An error from decoding the filter is no answer, because the receiving node has validated the filter. Earlier releases have no code for it, so its message identifies it.
Other `InvalidArgument` errors still count: otherwise a wrong dimension would get 503 while the owner is stalled.

**Test.** `TestHedgeThatCannotDecodeTheFilterDoesNotEndTheRead` fails without the fix.

**Limit.** Such a pattern still gets 400 while its owner is not upgraded.
