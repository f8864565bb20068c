# A1: an abandoned write brought a deleted record back

Found by the independent tests of histories and of clients. The guarantees had listed it as an exception (W2).

## How it showed

A client times out, closes its connection, and deletes the record through another node. The first write is then applied.

- `abandoned_write_resurrects_deleted_record.py`: a paused query node reads the request 25 s late.
- `abandoned_write_at_backlog_limit.py`: the write waits at the leader, and a delete passes it with its 10% of headroom.
- `haproxy_504_write_resurrects_deleted_record.py`: the same behind HAProxy, whose own 504 claimed an order.

## Cause

Only a request's deadline ordered it, and the deadline began when the node read the request. No write looked at its connection.

## Fix

1. The gateway asks the kernel (`POLLRDHUP`) after the body, and before each attempt of the command that applies the write. The poller's
   flag was not enough: after a pause it races with the request.
2. That command has an order key: the collection ID for records, and the tenant's name in the catalog and the system shard. It also has
   the latest stamp of the leader that the gateway had received before the check.
3. After admission, pacing and locks, the leader compares that stamp with the latest arrival among the commands of the key that it has
   already ordered. If none arrived since, all of them began before the check.
4. Otherwise the leader fixes the command's position, and asks the gateway to check again. Later commands of the key wait behind it, so
   one round trip suffices under any load. A position that is not confirmed within 250 ms expires, and the gateway starts again.
5. HAProxy has `option abortonclose`, and answers its own timeout with 502, because its close can be lost in a partition.
   `logvec import` resets a connection that it gives up, so its kernel sends no more of the request.

The preparation of a delete by filter has the key too, because it is the only command of a delete without a match. Deletes that share a
batch are checked together, and the batch is built again without an abandoned one. A deletion takes its locks before the check of its commit,
so the locks order it with writes on other shards. No entry and no `Apply` changed.

Step 3 compares only readings of one leader's clock, and needs no running clock. So it also ends W3, the late write at a leader whose machine
was suspended. That was tested with an attempt that arrives within its deadline after its client has stopped, not on a suspended machine.

## What remains

The order holds from the moment at which the close reaches the node's kernel. If the network or a proxy delivers the whole request but
delays or loses the close, the write can follow a later one.

No server can prevent that for Chroma's clients. Their requests have no ID, sequence number or time. Take two runs: in one, a request is sent,
abandoned and held by the network while a delete succeeds; in the other, the same request is first sent after the delete. Every node receives the
same bytes at the same times until the close arrives. The second run must apply the write, and cannot wait for a close that may never come.

A second review looked for a way around that argument (`late_request_resurrects_deleted_record.py`), and found none:

| Idea | Result |
|---|---|
| Send `100 Continue` or another interim response, and wait for its TCP acknowledgment | The proxy's kernel acknowledges it, not the client's |
| Redirect each write to a URL with a stamp | Python's client uses `httpx` without `follow_redirects`, so every write would fail |
| `option nolinger` in the shipped HAProxy configuration | Not needed. With HAProxy 2.6.12, a mock node received a reset 1 ms after the client's close, and at HAProxy's own timeout. So its kernel retransmits nothing, like that of `logvec import` |
| HAProxy or `logvec import` adds the time of sending | It needs agreeing wall clocks, which the fault model does not assume, and a request delayed by less than the allowed age still passes |
| They first fetch a stamp from the shard's leader, and send it as the check time | If a later write has arrived, the node must ask the sender again. That is a new protocol with a second request per write, and it does not cover the network before HAProxy |

A third review separated the two links. Between the client and HAProxy the argument holds unchanged. Between HAProxy and the node, it shows that the node needs an answer of HAProxy that follows the write's position.
The acknowledgment of `102 Processing` is one, because HAProxy resets the connection of a client that has left. But Linux delays it: a mock node behind HAProxy 2.6.12 waited a median of 46 ms in 40 writes on loopback,
during which the collection's later writes must wait too. That limits a collection to about 20 writes per second, so it was not adopted. HTTP/2's `PING` would be answered at once, but the gateway has only HTTP/1.
So that link is not shown to be impossible, and stays open. Neither are keys for catalog routes, which need a table of keys in the catalogs and the system shard.

A client that can send headers avoids it with [idempotency keys](../decisions/idempotency-keys.md), as `logvec import` does.

## Rejected

- A check before the handler alone leaves the wait at the leader, and any pause after the check.
- Refusing every attempt that is older than the collection's last append starves a gateway whose round trip exceeds the interval between other writes.
- Keeping the order of arrival through admission makes deletes wait at a backlog limit, or refuses the waiting writes of live clients. It does not
  cover a pause either. Step 3 follows every wait, so only an abandoned write loses anything by being passed.
- A new RPC method: a follower of an earlier release refuses to relay it. A flag in the envelope's term passes through.

## Tests

`lognode` `ordering_test.go`; `gateway` `TestNoRouteAppliesAWriteWhoseClientHasClosedTheConnection`; `query` `TestAbandonedDeleteLeavesItsGroup`;
`routetable` `TestHAProxyPassesTheCloseOfAClientToTheNode`; `transfer` `TestClosedConnectionIsReset`.

On real processes, a node was paused before or during upserts of 10 bytes to 1.5 MB, and the client closed and deleted elsewhere:

| Records that came back, of 100 | Directly | Through HAProxy |
|---|---|---|
| `e462288`, with `option abortonclose` | 100 | 56 |
| This change, without `option abortonclose` | 0 | 100 |
| This change | 0 | 0 |

## Cost

Two system calls per write, and one more round trip to the leader when writes to one collection or catalog overlap. A gateway that stops
during a confirmation delays that key's writes by 250 ms. A client that closes only its sending side gets 503 for a write.

Single-record upserts per second through two query nodes of `logvec up`, in three alternating runs of 3 s on eight shared cores. No request failed.

| Writers; collections | `e462288` | This change |
|---|---|---|
| 1; 1 | 360 to 540 | 410 to 590 |
| 64; 1 | 12,000 to 14,200 | 7,300 to 10,500 |
| 64; 64 | 8,500 to 10,100 | 9,800 to 12,800 |

## A regression

An independent test of this fix showed that an abandoned delete by filter left its reservation, which stopped the collection's writes for 0.5 s (`abandoned_delete_keeps_reservation.py`).
It now ends it. `TestAbandonedDeleteEndsItsReservation` fails without that.

A second one concerns [query nodes with a slow link](b38-slow-query-node-stalls-writes.md).
