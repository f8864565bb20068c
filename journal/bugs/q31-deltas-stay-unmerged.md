# Q31: in one scenario of the simulation, a collection's deltas stay unmerged

**Open. Found by** 10,000 seeds of `TestSimulation` at `8a6b6eb4`, of which only this one failed. No fix was tried, and the cause is not known.

**Symptom.** Two minutes after the last fault, a collection still had 69 delta segments, so the check of convergence failed. Its whole log was flushed. The run reported no wrong answer before that.
The collection had expiring records, and five of its merges had failed in faults of the object store. Its latest deltas had one tombstone each, which suggests that a repeated expiry keeps postponing the merge.

**Repeats.** `go test ./test/simulation -run '^TestSimulation$' -seed 484 -seed-count 1 -repeat-count 150` failed in 3 of 88 runs, and in 3 of 78 at `8b2099ae`. It was not tried on real processes, or on `7af6b8b`.
`make test` runs the seeds up to 400, so no expected-failure test shows it.
