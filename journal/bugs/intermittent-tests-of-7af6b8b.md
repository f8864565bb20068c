# Tests of `7af6b8b` that failed now and then

**Found by** an independent run of `.ci/run` on busy cores, by a model, except the last three rows.

| Test | Cause | Fix and check |
|---|---|---|
| `TestFaultScheduleOnServers` | [J1](record-returned-after-expiry.md), a real loss | See there |
| `TestReconciliationAfterRandomLifecycles` | K14, a real loss | The unfinished import of a deleted collection is salvaged |
| `TestSimulation`, seed 9 | The model began a write while the previous one's outcome was unknown | It reads all rows first. `TestModelResolvesUncertainWriteBeforeNextWrite` |
| `TestBulkLoadUnderFaults` | It waits for pushed batches, which need 16 MiB/s. With three runs on two busy cores its one sequential client reached about 6 MiB/s | A request grows with the previous one's latency. 3 of 3 such runs failed before, and 0 of 3 afterwards |
| `TestRollingUpgradeCanBeUndoneUntilItIsFinalized` | **Not found.** Four requests got 429 at a load average of 200. The refusals of an overloaded node would explain that, but the logs were not kept | It did not recur at a load average of 60. `make test` now keeps the logs |
| `TestDeleteWhereIsEvaluatedAtItsOffset`, 2 of 612 runs | The test's hook runs writes after the next barrier. A delete's background feed sometimes sent that barrier, so the writes ran concurrently with the comparison | The hook runs only for the request's context, and the test requires that it ran. 1,610 runs passed |
| The upgrade test from `52382ff`, once | A swap got 404. By reading, it reached the query node of that release which the test starts after the finalization, and which has no such route | The checker counts a 404 for an unknown route as a refusal. Any other 404 is still a violation |
| The upgrade tests from `7af6b8b` | That release loses writes beside an expiry (J2), which two of three histories showed while it ran | While that release runs, the clients send only future expiry times, and write no expired ID again. Upgrades from earlier releases send all kinds |

The delete test first looked like a wrong answer: other records than the expected ones were gone. The log showed the hook's writes after the delete, and a stack showed their sender.

A crashed node of the simulation also stayed down for up to 10 s beyond its drawn outage, and so missed later faults. Its shutdown now runs in the background, except with a disk cache.

`TestKeyThatIsRevokedBeforeTheBodyArrivesIsRefusedOnEveryRoute` began to hang in about one of 1,400 runs. Its helper had gained a request for a read token, whose memory could still count in the first baseline. The test now waits for its release.

The mutation `4_answer_with_data` went undetected after K22's fix, because a confirmed replica now reports the reason `data` too. `TestEmptyAnswersDoNotConfirmARestart` also requires that the replica stays unconfirmed.

`TestFixturesOfEarlierReleasesOpen` once found [a bug of the finalization](finalization-after-an-election.md).

## Six failures in one run

A later `.ci/run` from a fresh clone failed six tests. Only the output of the first was kept.

| Test | Cause | Fix and check |
|---|---|---|
| `TestQueryNodesRelayAroundALogNode` | The checker. The clients stopped between the two acknowledgments of an add of an expired ID, and the audit took the new expiry time for a violation. Any test with the recorder could fail so | The model knows the pending add. `TestFamilyAcceptsExactlyTheAppliedAddAfterEachStep` fails without that |
| `TestUpgradeAfterACrashLosesNoWrite`, `TestRollingUpgradeFailsNoRequest` | They verified backup 1, but `7af6b8b` repeats a backup that overlaps a fork with the next ID. Three of nine runs of the upgrade tests from that release failed so | They take the ID from `backup create`. 12 of 12 runs passed, some with the ID 2 |
| `TestObjectStoreOutage` | **Not found** | 171 runs passed: with up to eight at once on two cores, with a stalling store, and with the store killed after a random delay |
| `slow_link_keeps_indexed_flush.py`, `deletes_by_filter_fail_beside_paced_load.py` | **Not found.** Both ran in the same first minute of their stage, beside the builds of four releases, and both fail after one refused write | They passed every repetition, at a load average of 100. The releases are now built in an earlier stage. The second failed again, and [has a fix](b61-deletes-beside-paced-load.md#reservations-precede-paced-appends) |

`.ci/run` now ends with the output of the failed tests, so that a truncated log keeps it.

## The fixture of `7af6b8b` opened only in the boot that wrote it

On another machine, `TestFixturesOfEarlierReleasesOpen` found the records that expire a minute after the fixture's creation. The fixture has each log node's clock setting, with its boot ID.
After another boot, without NTP and with a local store, [no clock confirms the time](../decisions/expiry.md#a-reboot-without-an-independent-store) for 10 minutes (J19).
The test now removes those files from its copy. A setting of another boot is never read, and `wallclock`'s tests cover the reboot. No assertion changed.

## A conformance cluster stopped answering

Once, beside other test clusters, the first query node of the `partitions` cluster refused connections just after its first request. Its logs were not kept, and **the cause is not found**.
At least 26 further starts passed. The fixture now fails with the exit status and the log of any node that has exited.

## A crashed process of the simulation discarded its disk

Seed 198 of `TestSimulation` once reported the discard of an undamaged disk. The process had crashed at 1.54 s, and its shutdown ran in the background until 11.54 s. At 1.81 s it received a heartbeat for its successor,
with entries that only that had acknowledged, and discarded its own detached copy of the disk. The check now counts a crashed process's discards at its crash.

An independent review, by a model, kept that change. The counter rises before the rename, and the disk is cloned at the crash, so every discard that reaches the next process is counted. A needless discard, added as a mutation, still fails the simulation.

## A client of the simulation wrote to a crashed process

`TestRandomOperationsMatchModel` failed 3 of 150 repetitions of seed 4 with an unknown outcome "without a fault". After a restart, its client reused an idle connection to the crashed process, whose shutdown runs in the background.
That process logged the request with `log client is closed`, and could not answer. The client now closes its idle connections after a restart. No assertion changed.

The same review reproduced the failure without that change, and kept it. A real power loss gives such a connection the same unknown outcome, and the nodes' own connections stay open.
