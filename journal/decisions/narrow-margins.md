# Narrow margins for rows with independent errors

**Problem.** At full size, the 2% of queries on two large collections took 84 of 115 cores. [The fix of J11](../bugs/j11-low-recall-of-single-topics.md) had widened every margin
to 5 deviations, because similar rows share their errors. A scan of uniform rows then tested the second bit of a fifth to a third of its rows, at 23 ns each, and read 17,000 4-bit codes.

**Decision.** Make the errors independent where that is possible, and keep the wide margin where it is not.

1. Each segment has its own rotation. Copies in different segments then have independent errors. A query builds its tables per segment anyway.
2. `Build` marks the rows whose sign codes differ from another's in at most 20.5% of the bits, with 16 locality-sensitive hashes of 24 bits. They keep 5 deviations.
3. The other rows get 3.5. A row that few unrelated rows match keeps 5, which costs nothing, because few rows pass for it.
