# The fold and the search of a small view

## Problem

In `peerbench mixed` the search took 12% of the servers' CPU, the fold 7% and garbage collection 4%. Views made 35% of all allocation,
because a memtable copied every live vector and code after each half of its rows had been overwritten.
