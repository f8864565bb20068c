# A33: one corrupt response made a restore omit an intact collection

**Found by** an independent test of the operator's tools, `restore_omits_intact_collection_after_one_bad_response.py`. After one bit changed in one
GET response, `verify` printed `DAMAGED`, and `restore --skip-damaged` omitted the collection and exited with 0.

**Cause.** The first checksum failure was reported as damage of the object.

**Fix.** A range with a failed segment is read and checked once more. A corrupt response during the copy itself still fails the restore with an error.

**Test.** `TestOneCorruptResponseOmitsNoCollection`. **Cost.** Damaged ranges are read twice.

## Follow-up

Found by an independent test of this fix.

In `one_bad_response_fails_backup_verification.py`, one corrupt response for an intact checkpoint failed `verify --backup` and `backup create`, because
only segments were read again. Key files, entry files and documents now are too. Test: `TestOneCorruptCheckpointResponseIsNotDamage`.
