# Cells of three or of nine

## Problem

When a server of a cell of three fails, two survivors take all its load, and all their replication crosses one link. On nine machines, `52382ff` then had a query p99 of 50 to 560 ms per 5 s.
Loopback does not show that phase, and makes packets cheap. Three questions therefore need separate machines:

1. Do barriers wait behind entries on the remaining link, and are there TCP retransmissions?
2. What do six peers instead of two cost in CPU and packets?
3. Does a data load make any node report a fault?
