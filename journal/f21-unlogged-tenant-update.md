# F21: a tenant's update was not logged

Found by the independent test of clients, with `tenant_update_is_not_logged.py`. The audit log covered deletions and the admin key's changes, and
`PATCH` of a tenant is neither. Its route is now audited too, at one line per update.

Test: `gateway` `TestEveryChangeOfATenantIsLoggedWithItsPath`.
