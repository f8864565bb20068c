# A16: a command acted on another cluster than `--data-dir` named

**Found by** independent tests of backups and of earlier leads.

| Script | How it showed | Cause |
|---|---|---|
| `environment_overrides_data_dir.py` | `backup delete --data-dir restored` deleted production's backup | `LOGVEC_SEEDS` was preferred to the flag |
| `verify_of_copied_directory_reads_original.py` | A copy without checkpoints passed `verify --backup` | Its `cluster.json` named the running original |
| `restore_contacts_other_cluster_after_crash.py` | A crashed source was unreadable | Its stale `cluster.json` named the restored cluster's ports |

**Fix.** A directory on the command line makes a command ignore the variables that would select another cluster. That also covers `import`, `cluster`,
`bench --cluster-dir`, and both ends of `restore`. Commands trust `cluster.json` only while a process holds that directory's lock, and the file
does not describe another existing directory.

**Tests.** `TestDirectoryOnCommandLineOverridesClusterInEnvironment` and `TestCommandsOnlyReadCopiedDirectory`. **Cost.** None.
