# F21: a tenant's update was not logged

Found by the independent test of clients, with `tenant_update_is_not_logged.py`. The audit log covered deletions and the admin key's changes, and
`PATCH` of a tenant is neither. Its route is now audited too, at one line per update.

Test: `gateway` `TestEveryChangeOfATenantIsLoggedWithItsPath`.

An independent test of the fix found applied changes without a log entry (`applied_change_with_504_is_not_logged.py`). They had status 504, whose warning
was subject to the log's rate limit. An audited route's 504 is now exempt. `TestChangeWithAnUnknownOutcomeIsLoggedBeyondTheRateLimit` fails without this.
