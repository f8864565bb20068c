# F30: the first byte restarted the timeout of a connection's first header

Found by the independent test of clients. In `first_request_header_timeout_restarts.py`, a connection without a complete header stayed open for up to
two minutes instead of one. The wait for the first byte and the header each had their own timeout. The first header now keeps the connection's deadline.
The body's timeout is unchanged.

Test: `gateway` `TestFirstByteDoesNotRestartTheTimeoutOfTheFirstHeader`.

An independent test of the fix showed that a TLS handshake restarted the timeout too (`tls_handshake_restarts_header_timeout.py`). The deadline now
counts from the accept. `TestHandshakeDoesNotRestartTheTimeoutOfTheFirstHeader` fails without this.
