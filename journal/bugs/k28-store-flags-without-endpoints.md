# K28: flags of the object store were ignored without its endpoints

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** `restore --tenant acme --from-s3-prefix other` exited with 0, and copied the running cluster's own `acme` instead of the other cluster's.

**Cause.** Every command tested only the endpoints, and without them took the running cluster's store or a data directory. An empty `--from-data-dir` or `--from-s3-endpoints` had the same effect.

**Fix.** The root command refuses a bucket, prefix, region or credential chain without the matching endpoints, also from the environment. `restore` refuses an empty source.
A `--data-dir` on the command line overrides those variables, as it does the endpoints'.

**Rejected.** The target's endpoints as the source's default. The source's bucket would then need a default from the target too, and the restore of a cluster has another rule.

**Test.** `TestStoreFlagsNeedTheirEndpoints` fails without the fix.

**Cost.** A command line with such a flag now fails.
