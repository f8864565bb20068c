# T8: redials sustained an overload

**Found by** the [fault tests on a busy machine](../decisions/test-stages.md).

**Symptom.** Nodes could not connect to each other for a minute.

**Cause.** A client closed a handshake after 750 ms, and began another 25 ms later. Once handshakes took longer than that, a peer spent its processors on handshakes that nobody completed.

**Fix.** Waiting calls still fail after 750 ms, as never sent. The handshake continues for up to 4.5 s, and the next connection takes it over instead of dialing.

A longer timeout was rejected, because it delays the failover from a paused node.

**Test.** `rpc` `TestSlowHandshakeIsCompletedInsteadOfRepeated` failed before the fix. The original overload of 18 clusters was not repeated.

**Cost.** If a partition begins within a handshake, the reconnection can wait for TCP's retransmission, at most until the next dial.

**Follow-up.** An independent test of the fix lost a handshake in a proxy (`inherited_handshake_delays_reconnection.py`). Writes resumed 3.8 s after the fault instead of 0.1 s.
A client now dials again once its newest handshake is 2.25 s old, keeps both, and uses the first that completes. `TestClientDialsBeforeALostHandshakeExpires` failed before.
A delay of up to 2.3 s remains. A client cannot distinguish a lost handshake from a slow one, and a dial for every connection would restore the rate of handshakes that sustained the overload.
