# One query over several collections

**Problem.** An agent searches its own memories and those of its team. A client can merge two queries, but not by unrounded distance, and it must check spaces and dimensions itself.

| Option | Assessment |
|---|---|
| **One ordinary read per collection, merged by the node that received the request** | Barriers, hedges, partitions, metering and usage are those of a query. No message changes, so it needs no cluster version |
| One message per owner with all its collections | Not built. It saves calls only for collections of one owner, and needs a second failover path |
| IDs and distances first, and then the fields of the result | Not built. The second round needs the first one's snapshot of each collection |

One linearizable read per shard first checks existence, spaces and dimensions. With 4 collections a query takes 0.9 ms instead of 0.5, and with 64 it takes 3.7 ms.

Every limit on a query's size applies to the sum over its collections, so the largest request is no larger than the largest query. Beside 32 of them, another tenant's p99 was 17 and 24 ms.

**A wrong first version.** The gateway confirms a cached key when the path's collection ID names another incarnation of the tenant. IDs in a body bypassed that, so on a separated node the key of a deleted tenant
could read its successor. `TestKeyOfADeletedTenantReachesNothingOfItsSuccessor`, which enumerates the routes, found it before the route was merged. Each ID now gets that check.
