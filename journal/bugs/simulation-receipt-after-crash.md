# A simulation run reported a lost entry that was never acknowledged

**Found by** a run of 10,000 seeds. In seed 2110 a shard stopped "without the committed entry" after damage to only a minority. Twelve more runs of that seed passed.

**Cause.** It is in the harness. A crash copies a server's log disk and disconnects the process, whose goroutines then run until its shutdown ends. Its roles call each other
without the network, and its cache directory is not copied. So the old log node could commit an entry that the copied disk lacks, and the old gateway stored the receipt.
No client saw that write. The next process read the receipt as evidence of a rollback. A real crash ends both roles at once.

To confirm it, the shutdown of a crashed process was delayed by 30 ms. Seed 2110 then failed with the same error in 12 of 250 runs, and with the fix in none of 250.

**Fix.** The next process gets the receipts file as it was at the crash. That is also stricter: a crash no longer stores the last receipts, as only a shutdown does.

**Test.** `TestCrashedProcessStoresNoReceipt` fails without the change.
