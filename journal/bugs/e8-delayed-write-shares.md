# E8: one tenant's delayed writes got another tenant's refused

Found by the independent stress test. In `delayed_writes_of_one_tenant_refuse_others.py`, one tenant's 96 writers wait at their backlog limits, and another
tenant's single client got 429 as soon as it needed pacing. All delayed commands of a log node shared 256 MiB, in order of arrival.

Admission now names the tenant of a delayed command. A tenant holds at most three times the free bytes, and the last eighth is for tenants that hold none.
A fixed share per tenant would not do: a few tenants would fill the budget again. The cost is that one tenant alone gets 192 MiB.

Test: `lognode` `TestDelayedCommandsOfOtherTenantsLeaveRoomForASingleClient`.
