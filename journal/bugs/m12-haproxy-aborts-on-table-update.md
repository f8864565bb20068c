# M12 and M21: HAProxy aborted at a change of the routing table, or kept a truncated one

**Found by** an independent test of the connectors, by a model (M12), and by the test of its fix (M21).

**Symptom.** With about 8,192 ranges, the restart of one query node made HAProxy's watchdog end the process. After the first fix, 7 of 16 runs on busy cores kept routing by a partial table.

**Cause.** In HAProxy 2.6, each `core.set_map` scans the map: replacing 8,192 values took 1.5 s of CPU. The task never returned to the event loop meanwhile.
Separately, its HTTP client returned between 80 and 150 KB of a 187 KB body with status 200. The version is the table's first line, so all later polls got 204.

**Fix.** The task sleeps for 1 ms after every 32 changed keys. It discards a body that is shorter than its `Content-Length`.

**Rejected.** `prepare map` and `commit map` are linear, but need an admin socket. Fewer ranges would change the published table for every reader.

**Wrong guess.** A test that only waits for the new routes passed without the fix on an idle machine, and its failures with the fix first looked like a task that never woke.

**Tests.** `TestHAProxyServesRequestsDuringAChangeOfALargeTable`, `TestHAProxyReadsATruncatedTableAgain`.

**Cost.** The update is still quadratic on 2.6: three restarts took 14 s of HAProxy's CPU, with a longest gap of 0.1 s. Until it ends, some requests take one more hop.
