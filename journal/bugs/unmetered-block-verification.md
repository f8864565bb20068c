# The final verification of a read delayed other tenants

**Found by** a run of all loads of `tools/isolation` on `4e66623`, with `e462288` as the control. It is a regression of [A36's fix](a36-damage-between-verification-and-use.md), and in no release.

**Symptom.** Beside `large-searches`, the other tenant's p99 was about 700 ms, and half of the sender's requests got 503. Beside 256 clients that queried
400,000 uniform rows on one node with 5 processors, it was 3.3 s.

**Cause.** A read ends by verifying every block that any read has used since its start. No `Meter` covered that step, so hundreds could run at once.
Reads that had reached their deadline ran it too, and sorted their candidates, so their 429 came too late.

**Fix.** The verification is charged to the read's `Meter`. If that has failed or fails, the read returns its error, and neither verifies further nor sorts.
The scan of int8 codes is charged before it runs. The two p99s are now 18 to 33 ms, and 26 to 33 ms, with no 503.

**Tests.** `TestVerificationOfAReadEndsWithItsMeter` and `TestFailedSearchNeitherScansNorPrunes` fail without the fix.

**Cost.** The verification counts towards a hedge's 50 ms. The 256 clients got 3,565 answers instead of 1,982, but also 55 to 61 refusals at their deadline.
`e462288`, which has a narrower search margin and no such verification, answers 24,641, with the other tenant's p99 at 94 ms.

## All loads

The tool ran with `-server-cores` of 5 cores, of which the sender shared one, and one core for the other tenant. Each query node then has 2 processors.
Other work kept the 32-vCPU machine at a load average of 10 to 80, so only the comparison is meaningful. Each figure is one run.

The other tenant had no error in any of the 32 loads, and no node exceeded 2 GiB. `updates-of-vectors` took 792 MiB, and 742 on `e462288`.
Eighteen loads passed at once. The others were repeated within minutes of their control. The table has the other tenant's p99 in ms:

| Load | `e462288` | `4e66623` | With the fix | With the fix and 3 processors |
|---|--:|--:|--:|--:|
| `large-searches` | 67 | 684, 718 | 23, 18 | 33 |
| `burst` | 39, 40; 54 with 3 processors | 216, 90 | 79, 79 | 92 |
| `wide-embeddings` | 17, 18 | 89, 73 | 63, 75 | 23 |
| `conjunction` | 43 | 387, 83 | 66 | 46 |
| `offset` | 26 | 79, 45 | 63 | 35 |
| `slow-readers` | 17, 19 | 90, 36 | 22 | |
| `ids` | 31, 32 | 73, 27 | 46, 44 | |
| `creations` | 56 | 55, 48 | | |
| `results` | 87 | 69, 67 | | |
| `updates-of-collections` | 52 | 59, 66 | | |
| `integer-arrays`, 50 minutes apart | 63 | 72 | | |
| `updates` | 85 | | 79 | |
| `updates-of-metadata` | 81 | | 99 | |
| `escapes`, whose sender timed out on all three builds | 48 | 116, 70 | 92 | |

**Open.** `burst` doubles the other tenant's p99 against `e462288`. `wide-embeddings`, `conjunction` and `offset` exceed 50 ms with 2 processors, but not with the 3 of
the documented command. A trace of `wide-embeddings` shows replies of 72 MB between the query nodes, whose transfer no `Meter` covers. One of `e462288` shows none.
Without the probes for a stalled node, which every read sends after 0.5 s, `burst` gave 55 and 66 ms. They stay, because failovers need them. The rest was not identified.
