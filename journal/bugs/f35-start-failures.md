# F35 and N2: founders that never became ready, and failed starts of `logvec up`

## How it showed

Found as occasional harness errors, and by the independent test of the operator's tools. `late_put_undoes_completed_restore.py` once ended
with a founder that never became ready. `founders_keep_running_on_incomplete_restore.py` reproduces that symptom. Two earlier starts of
`logvec up` had failed without an explanation.

## Cause

- A founder gave the prefix its cluster ID before it read the restore. It then exited, and the others waited for the only node that had the
  ID.
- A free range of ports was selected some time before the nodes bound it, so two concurrent starts chose the same one with a probability of
  1 in 120. Whether that caused the two failures is not known.

## Fix

Every founder checks the restore before any claims the prefix. A selected range is reserved for 20 s by a UDP socket on its first port.

## Test

`TestFoundersClaimNoPrefixWithAPartOfARestore` and `TestFreeRangeIsNotReturnedTwiceBeforeItsUse`.

## Cost and limits

Three more requests to the object store per attempt to found a cluster.

## Rejected

A race in an ordinary founding: 245 foundings with `e462288` and 210 with the new build, with random start gaps on a busy machine, were all
ready within 5 s.
