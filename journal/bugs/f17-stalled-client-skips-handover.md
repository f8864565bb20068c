# F17: one stalled client made a server skip its handover

Found by the independent test of operations. In `sigterm_skips_handover.py`, a client has sent half of a request line. On SIGTERM the server transferred
no leadership, and exited with status 1.

All roles shared one timeout of 12 s. The gateway used it up, and reported its end as a failure. The handover now has its own 3 s, and closing a slow
client's connection is a warning. A shutdown with such a client can take 15 s.

Test: `node` `TestStalledClientDoesNotPreventTheHandoverOfAServer`.
