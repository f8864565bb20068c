# M18: `rollout.sh` ignored further log nodes

**Found by** an independent comparison of the code with the standards that it assumes, by a model.

**Symptom.** It left the pods of further StatefulSets at the old release, and restarted other log nodes while one of those was down.

**Cause.** It knew only the three StatefulSets of the manifests, by name.

**Fix.** It finds the StatefulSets of each role by their pods' labels, which the Service and the disruption budget need too.

**Test.** `rollout_ignores_further_log_nodes.py`, with a mock of `kubectl`. It has not run against an API server.

**Cost.** None.
