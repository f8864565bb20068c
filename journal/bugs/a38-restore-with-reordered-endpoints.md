# A38: with reordered endpoints, `restore --backup latest` restored an older backup

**Found by** an independent test of operator tools (`reordered_endpoints_hide_backups.py`).

**Symptom.** Two of `--from-s3-endpoints` were swapped. The restore took the second newest backup, and exited with 0. `backup list` omitted backups too.

**Cause.** A listing covers every endpoint, but a GET goes to the one that the key selects. A listed manifest that is not found counts as expired.
Only nodes, and commands that connect to the log, checked the order.

**Fix.** Every command that opens several endpoints first checks that sampled keys are where they belong. It does not use the identity records,
so a damaged record cannot prevent a restore.

**Test.** `TestCommandsWithoutAClusterRefuseReorderedEndpoints`.

**Cost.** One listing per endpoint and command.

**Follow-up.** An independent test of the fix named only one of two endpoints, with the same result (`single_endpoint_hides_backups.py`). A readable identity record
with a higher endpoint count is now refused too, unless the records of all endpoints are present. The test has both cases.
It also found that 100 keys of another cluster filled the sample (`unrelated_keys_hide_reordered_endpoints.py`). The check now lists each of four data prefixes.

**Two more cases,** from an independent test of operator tools. The test has both.

- With a repeated or an empty endpoint, `latest` was again an older backup (`wrong_endpoint_hides_backups.py`). Each endpoint now needs its identity record, or a sampled key that selects it.
  A prefix without any identity record, as of `49a45f1`, gives no evidence for that check.
- The sampling caused a regression. After a restore into `restore/drill/` of the same bucket, every command on the source reported reordered endpoints
  (`restore_into_nested_prefix_blocks_source_commands.py`). The sample now has only the directories that logvec writes. That takes six listings per endpoint and command.
