# S2: a flood of TLS handshakes stalled new connections from every address

**Found by** an earlier measurement of handshakes, which was repeated with more connections than a node accepts.

**Symptom.** One address kept 19,000 handshakes open against a query node on 8 shared cores. New connections from another address took up to
28 s, in two runs. With 6,000 they took at most 0.03 s. Beside 20,000 idle connections that reconnect, all took under 0.4 s.

**Cause.** An evicted connection kept waiting for its handshake slot, and held its connection slot. The listener therefore accepted only at
the rate of handshakes, and the kernel's queue has no order by address.

**Fix.** Eviction removes the connection from the handshake queue. The other address then took at most 0.18 s, in two runs.

**Tests.** `TestEvictionFreesAConnectionThatWaitsForAHandshakeSlot` fails without the fix.

**Cost.** One channel per connection. New connections from the flood's own address are not protected, because nothing identifies a tenant
before the handshake. With 6,000 handshakes they all succeeded, within 21 s. With 19,000, 28% failed in both runs before the fix, and 19%
and 28% after it.
