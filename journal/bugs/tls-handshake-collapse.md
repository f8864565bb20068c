# TLS handshakes turned a short pause into a lasting outage

**Symptom.** Three servers of one core answered 6,000 requests/s on keep-alive connections, with an RSA-2048 certificate. After a pause of 0.5 s they answered nearly none until the run ended.
A client opens a connection whenever it has no idle one, and closes it at its timeout. Handshakes took 92% of the CPU.

**Cause.** A handshake passed its slot to the next one by closing a channel. The Go runtime runs such a goroutine next, and polls the network only when it has nothing to run, or after 10 ms.
On one core, requests therefore got one poll per 10 ms of handshakes, and their clients opened further connections. Handshakes were also computed for clients that had left.

**Fix.** The slot passes only after a network poll, so all runnable requests run between two handshakes. A handshake whose socket the client has closed is dropped before the server signs.
Handshakes now yield to requests, so they first got half of the processors instead of a quarter. With a quarter, one server of four cores used 2.1 of them, and 6,500 to 8,000 requests still timed out.

| Option | Verdict |
|---|---|
| Close a handshake that has waited for 200 ms, and serve the newest first | A prototype recovered in 1 to 4 s. It fails every burst of connections that takes over 200 ms, and Chroma's clients do not retry |
| Pause for three times each handshake's duration | It cuts the rate of handshakes to a quarter on an idle node too |
| **Yield until the next poll** | Chosen. It takes only the time that requests leave |

**Result.** The builds ran alternately on an idle machine. Each cell has the requests that failed in the 12 s around the pause, in three runs. The generator opens a connection for each request that finds no idle one.

| Certificate; client timeout; servers; requests/s | Before | After |
|---|---|---|
| RSA-2048; 5 s; three of one core; 6,000 | 71,600; 58,600; 59,300, and no recovery | 0; 0; 0 |
| ECDSA; 1 s; three of one core; 6,000 | 14,600; 2,700; 3,100 | 112; 145; 0 |
| RSA-2048; 2 s; one of four cores; 10,000 | 12,300; 10,900; 11,700, in waves for over 8 s | 3,600; 4,000; 4,000 |

In the last row, the pause starts 5,000 handshakes, which two slots cannot compute within the timeout. The generator repeats those that timed out, so the third second after the start of the pause had 93% to 95% of the rate.

**Three quarters of the processors.** The last row was repeated with three slots, alternately with two slots, and then with `8c53c575`. Other cores of the machine ran other benchmarks.

| Build | Failed requests | Share of the rate in the third second |
|---|---|---|
| `8c53c575`, one slot | 15,000; 11,200; 11,400 | 65%; 70%; 71% |
| Two slots | 42,400; 3,700; 3,300 | 19%; 97%; 98% |
| **Three slots** | 4,400; 2,600; 2,700; 3,400; 3,400 | 95%; 102%; 99%; 97%; 97% |

The hypervisor withheld a quarter of a core during the first run with two slots, which took over 10 s to recover. The first run with three slots had 94.7%, and the output of a sixth was lost.
Three slots were chosen for their slightly better median, but the ranges overlap. Their effect on other tenants during a flood of handshakes was not measured.

The slot count of servers with one core did not change. In the five runs with little withheld time, plain HTTP had no failure. RSA had 290 to 3,200, and in two of them a later second with 93% to 95% of the rate.
ECDSA had 800 to 1,400 in three runs, and at least 97% in each of the next eight seconds.

[E17](e17-handshakes-of-one-address.md) remains, with a p90 of 12 s in one run: the clients of that flood stay connected, and nothing distinguishes them from the others.
