# A review of changed tests and version gates

This is an independent review, by a model. It read diffs, and ran only the three tests with read bounds.

## Changed tests

It covers `5fcf15db..1f2d425e`. A commit message names each change.

| Test | Verdict |
|---|---|
| The history checker accepts a pending `add` | Weaker, as needed: it reported a legal outcome. It accepts only that expiry time, and requires it once it was read |
| `TestReservationsAboveTheCapAreCounted` | Weaker, as needed: only a step without waits is refused at once. It now also checks the refusal at the deadline |
| `rollback_without_receipt_is_undetected.py` | A narrower expected failure. `TestMajorityBehindItsOwnRecordsStopsTheGroup` covers the fixed case |
| `test_every_known_issue_has_a_script` | As strict: a row can name a Go test, which `TestNamedTestsAndMakeTargetsExist` requires to exist |
| `TestFixturesOfEarlierReleasesOpen` | As strict for data. It no longer opens the clock files of the fixtures |
| `TestTLS`, `TestExpiredRecordDoesNotOvertakeAnAppendInFlight`, and two deletions of tenants in an outage | As strict. Each expects the new exact outcome |
| `TestSweepDeletesNothingDuringARollback`, `TestStaleCompactors`, the upgrade tests' backup ID, the drain script, and the HAProxy harness | As strict. Their setup has changed, and their checks have not |
| `TestAcknowledgedRevocationsSurviveRandomRollbacks`, the rollout script, and the upgrade tests' expiry times | Stricter |
| Accessors, shared fixtures, further cases, `Makefile` and `.ci/run` | No check is removed |
| 28 deleted scripts | Each bug has a test, which is in Go except for M22. Few of those run separate processes, as the scripts did |

`48873c31` raised three bounds on reads, and names them. All are weaker, and the wider margins need that: each measured count exceeds its earlier bound.

| Test | Earlier bound | Measured | Bound |
|---|---|---|---|
| `TestFewRowsPerIndexAreNotAllRead` | 50 | 119 | 150 |
| `TestSearchReadsFewRecordsInEveryFormat` | 1,092 | 2,297 | 2,730 |
| `TestDistanceLimitOmitsResultsAndTheirFetches` | 20 | 48 | 65, and now 55 |

The last bound had become a share of another search's reads, so it would have grown with a regression of both. It has a constant again.

## Version gates

It covers the changes since `7af6b8b` to `internal/state`, `internal/statemachine`, `internal/placement` and the backup registry.
Every new command and key type needs `StateValidation`. No change of `Apply` was found that alters stored state below that version. Three changes apply at any version:

- A job's commit below `ConditionalWrites` trims flushed batches, which are not stored.
- A restore writes negative deletion times, and removes borrowed blobs. Both use the earlier formats.
- A replica remembers revoked keys for `api-keys/revoked`, outside the replicated state.

`DeadRowTime`, `PackedManifests` and `NeedsCaseFoldedText` are gated only by the read that produces them. `Apply` uses them whenever they are present.

[Formats](../../docs/internals/formats.md) had every stored field, but omitted eight gated changes of `Apply`. It now lists them.
