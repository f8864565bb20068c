# F10: temporary credentials failed requests at their expiry

**Found by** an independent test of operations, `expiring_credentials_fail_requests.py`. `verify` ended with an error about the
session token.

**Cause.** A request that was signed before the expiry and arrived after it got `ExpiredToken`, which was final.

**Fix.** `ExpiredToken` invalidates the SDK's credential cache, and the request is sent again at once.

**Tests.** `TestExpiredTokenIsReplacedWithinTheRequest`.

**Cost and limits.** Requests in flight at an expiry are sent twice. An expiry window was rejected: credentials with a shorter
lifetime would be fetched for every request, and a larger clock skew would still fail.
