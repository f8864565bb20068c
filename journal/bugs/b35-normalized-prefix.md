# B35: a prefix that the store normalizes hid all backups

**Found by** an independent test of the operator's tools, `leading_slash_prefix_hides_backups.py`. With `--s3-prefix /production/` on SeaweedFS, backups
succeeded, but were neither listed nor deleted. With `./dot/`, a restore took a running cluster's prefix for empty.

**Cause.** A listing removed the prefix's length from each key without comparing them, and nothing checked that a written key is listed.

**Fix.** A listed key without the prefix is a misconfiguration. So is a listing that lacks the node's identity record, or a restore's first object.

**Tests.** `TestListingOfNormalizedKeysNamesThePrefix`, `TestStoreThatDoesNotListItsRecordIsRefused` and `TestRestoreRefusesDestinationThatListsNoKey`.

**Cost.** Such a cluster must set the normalized prefix, which names the same objects, when it upgrades.

**Rejected.** Refusing these prefixes by their form would lock out clusters on stores that keep keys as they are.
