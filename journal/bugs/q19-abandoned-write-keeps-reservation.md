# Q19: a disconnected client's reservation blocked its collection's writes

**Found by** an independent test under load, by a model.

**Symptom.** While clients incremented one counter and a fifth of them timed out, an unrelated upsert waited 0.5 s per abandoned patch: 13.6 of 20 s in one run.

**Cause.** The leader grants a reservation at the admission of its command. The sender then withdrew that command because its client had left, and did not know that it held one.
A release also had no effect once the head had moved, and was skipped at the deadline.

**Fix.** The command of a reservation ignores the client, so its sender always learns of the grant before it releases. The sender also releases after an error of that command. The leader ends a reservation
for an empty append with its token even if the condition fails. A reservation's duration is at most the time to its request's deadline. Three runs then had no stall, and the slowest upsert took 0.13 s.

**Rejected.** A release through the reservation's own command would have no effect on an older leader.

**What remains.** A request that has waited for another node's reservation, and then reaches its deadline, can outlast that by the time of its wait.

**Test.** `TestFailedMutationEndsItsReservation`.

**Cost.** None.
