# A finalization just after an election kept the old version

**Found by** `TestFixturesOfEarlierReleasesOpen`, which once saw `logvec up` ready at version 22.

**Symptom.** `logvec cluster finalize` exited with 0 and printed the old version, so the operator took an open upgrade for a finalized one.

**Cause.** The target is the highest version that a node has reported. Reports are soft state, so a new leader has none, and the target was already active.

**Fix.** Below its own binary's version, `Finalize` waits until every node has reported, for at most two liveness timeouts. A first fix repeated the call in `logvec up` only, and is removed.

**Test.** `TestFinalizeAfterAnElectionWaitsForTheReportsOfBinaries` fails without it.

**A missed case.** An independent test, by a model, crashed the leader just before the end of that wait. The deadline made the missing reports count as known, so the command again exited with 0.
It now fails, and names the nodes without a report. `TestFinalizeFailsIfReportsAreMissingAtItsDeadline` fails without that.

**Cost.** A newer command also fails in a cluster that runs only the earlier release, if a node has not reported to its leader.
