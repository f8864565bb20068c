# E17: a flood of TLS handshakes delays other clients of its address

**Found by** the measurements of [S2](s2-evicted-handshakes.md) (`handshakes_delay_clients_of_same_address.py`). It is open.

**Symptom.** Beside 600 pending handshakes, new connections from the same address had a p90 of 15 s, and those from another address 0.09 s, on three shared cores.

**Cause.** The server signs after the `ClientHello`, and before any key arrives. The flood sends a valid one from the same address, so no order can prefer the others.
With 600 handshakes pending and about 100 completed per second, the mean wait is 6 s in any order. An order changes only its distribution.

**Tried.** A queue that had not been empty for 1 s took the newest handshake 31 times of 32, instead of every second time. The p90 was 10.8 to 12.5 s in three runs,
which the end of the flood bounds. In a simulation with 200 pending handshakes and a longer flood, it rose from 4.5 s to 64 s: a connection that another arrival
follows before the next slot waits for the oldest end, which then moves 16 times slower. The change was discarded.

| Other option | Why it was not built |
|---|---|
| Refuse handshakes above a queue length | The other clients are refused instead of delayed, and the flood reconnects sooner than they do |
| Refuse a repeated `ClientHello`, or ask for a second one | It stops only this script. A client with a TLS library sends new ones |
| More handshake slots | It divides the wait by at most 4, and takes the processors from established connections |
| Prefer resumed sessions of clients that have presented a key | Python's client resumes none: `httpcore` passes no session to `wrap_socket` |
| Run handshakes as [background work](../decisions/background-controller.md) on all idle processors | Like more slots, it divides the wait by at most 4. The flood and the other clients stay indistinguishable |
