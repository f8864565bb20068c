# J19: repeated steps of the clock delayed expiry without limit

Found by reading, in an independent test of publicly reported problems, by a model. A node accepts a setting of its wall clock after 10 minutes, and each further step began those again.
A machine that is paused more often than that never accepted the time, so its records never caught up.

The node now also follows the readings that have been on one side of its accepted setting for 10 minutes, as far as the nearest of them. It therefore follows no step earlier than before, and every lasting one within about 20 minutes.

**Still open:** the 10 minutes after one step, and after a boot without NTP or an independent store. [No design](../decisions/expiry.md#what-no-design-can-distinguish) removes them without expiring records early after a brief wrong step.
Refusing the reads of records that are due by the new setting would replace the late expiry with an outage of 10 minutes after each step or such boot. That was not built.

Test: `wallclock` `TestRepeatedStepsCountAsFarAsTheyHaveLasted`. No script shows it on real processes.

## The object store as a witness of a step

A paused machine whose uptime omits the pause sees a forward step, and an independent store would confirm the new setting at once. A prototype did that, and followed the pause at once. It failed `TestRestartDuringAStepOfAllClocksKeepsTheSetting`, with a clock that was a minute early, as these two runs predict:

- X: all machines are paused for an hour, at uptime u. Their wall clocks and the store's are right before and after.
- Y: nothing is paused. At u, a wrong time server steps their wall clocks and the store's forward by an hour, for a minute.

Every node reads the same uptimes and times in both runs. Following the step in X therefore expires records early in Y, which loses them, and which the guide excludes for steps below 10 minutes.
A late expiry ends by itself. `TestKnownIssueClockLagsAfterAPauseOfTheMachine` shows it.

## No answer is right in both runs

Take a record whose time is in the hour after u, and a read of it just after u. It has expired in X, and has not in Y. The response is the same in both runs, and there are three:

| Response | X | Y |
|---|---|---|
| With the record | Late, as today | Right |
| Without it, also if it is only hidden | Right | Early. A hidden record also returns, and an `add` of its ID replaces it |
| An error | No answer | No answer, although the guide says that a node ignores such a step |

So no design keeps the guide's promises in both. The error is the only response that is never wrong. It would stop the reads and writes of every collection with such a record for 10 minutes after each step.

The other two cases have such a pair too:

| Case | X | Y |
|---|---|---|
| A majority boots without NTP and without an independent store | It boots after the record's time, with right clocks | It boots before that time, with clocks that are fast by the difference. The disks are equal, and the uptimes start at 0. [The decision](../decisions/expiry.md#what-no-design-can-distinguish) has the induction |
| A majority is wrong for over 10 minutes | The majority's step has corrected its clocks, and every other clock, the store's included, is still slow | The same step has made the majority fast, and the others are right |

In the last pair, all times differ by a constant that no node can read. A longer wait only moves the limit: a design that follows X after any finite time follows Y then.

The first pair does not cover a pause of a majority while another voter runs. That voter could report how far its uptime has advanced meanwhile. It was not built, and a single machine has no such witness.
