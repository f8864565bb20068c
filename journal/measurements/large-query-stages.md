# Where a large query spends its time

## Questions

One shared machine holds a fiftieth of the large collections, and its loopback has neither the delays of a hypervisor nor a bandwidth limit. There a large query takes 12 ms, against
[89 ms at the full load](full-load-after-the-redesign.md). These questions need all 60 million rows on 14 pool servers, but only one cell:

1. Which stages take that time, with and without a filter, and what does a search beside its barrier save?
2. Do the owners' segments, the partial standbys and the merges fit on disks of 22 GiB, so that no query reads the object store?
3. Does the loss or a stall of a pool server fail a query?
