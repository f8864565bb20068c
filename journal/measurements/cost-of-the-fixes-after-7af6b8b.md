# What the fixes after `7af6b8b` cost

`7af6b8b` and `d1e2274` ran alternately, three times each, on an idle 32-vCPU AMD EPYC. Each cell lists the three runs.

```sh
logvec bench agents --scale 0.002 --large-scale 0 --rate 0.1 --duration 30s
go test ./internal/engine/index -run '^$' -bench 'Search/(uniform|clustered|weakly_clustered)/clients=1$' -benchtime 100x -index.rows 1100000
```

| | `7af6b8b` | `d1e2274` |
|---|---|---|
| Queries per second and used server core, beside as many writes | 787, 803, 848 | 790, 814, 780 |
| So CPU per step, ms | 1.27, 1.25, 1.18 | 1.27, 1.23, 1.28 |
| Wrong answers in 785,000 audited keys | 0 | 0 |
| CPU per query of 1.1 million clustered vectors, ms | 5.4, 5.4, 5.6 | 5.9, 5.7, 6.1 |
| Weakly clustered | 6.6, 8.1, 6.3 | 22.2, 21.6, 20.3 |
| Uniform | 6.7, 6.5, 6.9 | 33.2, 31.5, 34.4 |

The ranges of the CPU per step overlap. That load is light and has separate roles, so its figure is not comparable with the one at capacity. It has no large collection, expiry or version.
The large queries pay for [the wider margins](../bugs/j11-low-recall-of-single-topics.md): 1.1, 3.3 and 5.0 times the CPU at the median.

## The later fixes

`5fcf15db` and `9f27b721` then ran the first command in the same way, on another such machine. Between them are the fixes of J3, K12, K31, K33 and about 40 others.

| | `5fcf15db` | `9f27b721` |
|---|---|---|
| CPU per step, ms | 1.39, 1.29, 1.25 | 1.26, 1.23, 1.20 |
| Query p99, ms | 11.6, 8.0, 7.7 | 7.4, 6.9, 7.1 |
| Wrong answers in 785,000 audited keys | 0 | 0 |

That shows no cost in plain use. Both became faster from run to run, so it shows no gain either. Each bug's entry has the cost of its own path.

`4661b86b` and `690c5cb9` then ran it too. Between them are the fixes of B61, J26, J27, K8, K39 and about 20 others. The host withheld CPU time from the last two pairs.

| | `4661b86b` | `690c5cb9` |
|---|---|---|
| CPU per step, ms | 1.23, 1.20, 1.56 | 1.20, 1.82, 1.61 |
| Query p99, ms | 9.8, 4,293, 356 | 7.8, 10,027, 45 |
| Wait of the virtual CPUs for the host, s | 0.4, 339, 622 | 0.4, 846, 526 |
| Wrong answers in over 740,000 audited keys | 0 | 0 |

In the second run of `690c5cb9`, the generator was full and dropped a sixth of the queries. Only the first pair is comparable, and it shows no cost. J27's wider margins apply above 512 dimensions, which this load does not have.

`8b2099ae` and `c03c8cf2` then ran it on an undisturbed machine. Between them are the fixes of J28, J33, K39, K51, Q28 and about 15 others, but not that of K64.

| | `8b2099ae` | `c03c8cf2` |
|---|---|---|
| Queries per second per used server core | 761, 825, 845 | 836, 847, 839 |
| Query p99, ms | 10.4, 7.3, 7.3 | 6.7, 7.9, 7.1 |
| Peak memory of a query node, MiB | 1,387, 1,349, 1,354 | 1,423, 1,440, 1,423 |
| Peak memory of a compactor, MiB | 612, 660, 680 | 716, 771, 829 |
| Wrong answers in 785,000 audited keys | 0 | 0 |

That shows no cost in CPU. The peaks are 5% and 17% higher by their medians, and the cause was not sought.
