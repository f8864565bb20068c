# F31: pipelined requests over TLS were not paced

**Found by** an independent test of the clients (`tls_pipelining_is_not_paced.py`).

**Symptom.** With one request per TLS record, 500 pipelined requests took 0.013 s instead of at least 0.5 s.

**Cause.** The connection checked only its own buffer. A TLS session returns one record per read, and buffers the others itself.

**Fix.** The socket below the session counts the reads that follow a short read, which has taken all available input. A request that starts
without such a read had already arrived, and is delayed.

**Tests.** `TestOnlyPipelinedTLSRecordsArePaced` fails without the fix. It also checks that sequential requests have no delay.

**Cost.** A request that arrives together with the end of the handshake, or after one that exactly filled the session's buffer, waits 1 ms.
