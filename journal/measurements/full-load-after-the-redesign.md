# The full load after the redesign

## Questions

One machine holds a twentieth of the data, and its loopback has no bandwidth limit. [Nine machines](../decisions/cell-size.md) carried the full rate per server, but on 60,000 collections that fit in memory, for 100 s.
These questions need the full data set of 600 GB, and therefore the 36 servers of the target, with enough machines for the object store's disks:

1. What is the p99 over ten minutes, and which requests set it: warm ones, first touches or large collections?
2. What does a step cost when most collections are not in memory, and what does the profile show then?
3. Does the loss of a cell server, of a pool server, or a stalling server still overload the cluster [for minutes](full-size-runs.md)?
4. Does `wake` meet its target on 3 million collections?
