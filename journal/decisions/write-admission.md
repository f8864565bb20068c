# The reasons to delay a write

## Problem

A review of `52382ff` counted 15 mechanisms that delay or refuse a write. In a leader, three of them had their own timer, byte budget or check of the queue.
The tenants' shares covered only delayed commands, so one tenant's ordinary writes could fill a node's 384 MiB behind a slow disk.

## Design

A write passes two decisions on load: the [gate](load-controller.md) of the node that receives it, and `admitProposal` in its leader.

| Mechanism | Result |
|---|---|
| The budget of commands, and that of delayed commands | One budget with shares per tenant |
| The queue's delay, checked apart for staged commands | One check, with a margin for the transfer |
| Deferral of slow clients | An `Admission`. Its timer and its byte limit are deleted |
| Backlog limits, WAL shares, reservation, deletion lock | Were already inputs of the machine's one `Admission` |
| The watch of a delete | Deleted with [conditional writes](conditional-writes.md) |
| Confirmation of the order | Stays. It keeps a guarantee, and does not depend on load |
| Connection slots, handshake queue | Stay. They precede the request, so no tenant is known |
| Rate quota, storage quota, memory | Stay. Each is a documented limit with its own error |

## Not built

**One decision for both nodes.** Many gateways write to one leader, and only the leader knows a collection's backlog and locks. Only the gateway can refuse before it has read the body.

**`QueueMonitor` for the leader's queue.** A bulk loader has a standing queue by design, and would be refused.
