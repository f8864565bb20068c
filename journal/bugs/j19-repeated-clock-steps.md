# J19: repeated steps of the clock delayed expiry without limit

Found by reading, in an independent test of publicly reported problems, by a model. A node accepts a setting of its wall clock after 10 minutes, and each further step began those again.
A machine that is paused more often than that never accepted the time, so its records never caught up.

The node now also follows the readings that have been on one side of its accepted setting for 10 minutes, as far as the nearest of them. It therefore follows no step earlier than before, and every lasting one within about 20 minutes.

**Still open:** the 10 minutes after one step, and after a boot without NTP or an independent store. [No design](../decisions/expiry.md#what-no-design-can-distinguish) removes them without expiring records early after a brief wrong step.
Refusing the reads of records that are due by the new setting would replace the late expiry with an outage of 10 minutes after each step or such boot. That was not built.

Test: `wallclock` `TestRepeatedStepsCountAsFarAsTheyHaveLasted`. No script shows it on real processes.

## The object store as a witness of a step

A paused machine whose uptime omits the pause sees a forward step, and an independent store would confirm the new setting at once. That was considered, and not built, because of these two runs:

- X: all machines are paused for an hour, at uptime u. Their wall clocks and the store's are right before and after.
- Y: nothing is paused. At u, a wrong time server steps their wall clocks and the store's forward by an hour, for a minute.

Every node reads the same uptimes and times in both runs. Following the step in X therefore expires records early in Y, which loses them, and which the guide excludes for steps below 10 minutes.
A late expiry ends by itself. `TestKnownIssueClockLagsAfterAPauseOfTheMachine` shows it.
