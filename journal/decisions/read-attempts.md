# One attempt loop for reads

## Problem

A forwarded read ran inside a failover loop, a stall probe and a hedge, each with its own context and timer, and partitioned reads repeated that nesting. There were three budgets for hedges.
The layers did not know each other:

- When the first call failed, the attempt that the stall probe had started on the next node was canceled, and started again.
- A probe without an answer counted as healthy, so a paused node was detected only by the connection's silence timeout.
- Hedges that won used up the budget too. Beyond 200 per second, each read of a slow node waited a second for its hedge.

## Design

`attempt.RunUntilResponse` runs the first attempt on the caller's goroutine, with one lazy timer. Only a slow or failed attempt creates the loop, which handles outcomes, probe results and two timeouts.
One budget covers all hedges, and charges only those that lose.

| Mechanism | Now |
|---|---|
| Fixed, straggler, late and local hedges | One hedge per full attempt, with three possible start times. A straggler's failed hedge is repeated once |
| Stall probe, failover | Events of the loop |
| A probe after five failed barriers | The failing node checks itself, and returns `Unavailable` |
| A second read with a memory reservation; a new barrier after a compaction | Kept. They change the request, and do not choose a node |
| Retries of the log client and the object store client | Kept. Writes and compactions share them, and the loop cancels them |

A generic function of a value type avoids an allocation for the caller. Partitions that share a first node continue with different ones, so their second full attempt starts one loop per group, with the nodes asked so far.
