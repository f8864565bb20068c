# A8: a revoked key deleted records by sending its body late

Found by the independent test of clients. In `revoked_key_deletes_records_with_late_body.py`, the header arrives before the revocation and the
body 45 s after it. The delete succeeded, also on records that were written after the revocation.

The key was checked only before the body, so that an unknown client takes no memory. The client decides when the body follows.

The gateway now checks the key again after the body, on every route, and continues with the tenant's current quotas. It keeps the key's
hash for that, because the header's buffer is reused. The cost is one more lookup in the node's cache per request.

Test: `gateway` `TestKeyThatIsRevokedBeforeTheBodyArrivesIsRefusedOnEveryRoute`.
