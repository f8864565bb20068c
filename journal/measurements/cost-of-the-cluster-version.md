# What the cluster version, the recycle bin and the rollback fixes cost together

`52382ff` and `f56e005` alternated three times on an otherwise idle 32-vCPU AMD EPYC virtual machine, with the later generator. `f56e005` also has
[longer batches](../decisions/rounds.md), the row reader and admission per poll cycle, so these runs do not isolate the fixes. No run had a wrong answer.

## Agent traffic

`logvec bench agents --scale 0.004 --rate 0.08 --duration 20s --warmup 5s` sends 4,000 queries and 4,000 writes per second to separate roles on one disk.
No request failed, each audit read 1.28 million keys, and the lowest recall was 0.998.

| | `52382ff` | `f56e005` |
|---|---|---|
| Queries per second and used core | 571, 634, 613 | 663, 631, 636 |
| Query p50, ms | 2.6, 2.6, 2.6 | 2.3, 2.4, 2.5 |
| Query p99, ms | 14, 13, 12 | 9, 9, 14 |
| Write p50, ms | 3.6, 3.9, 3.7 | 3.4, 3.6, 3.7 |
| Write p99, ms | 146, 222, 199 | 104, 106, **498** |
| Collections created per second | 4,479, 4,716, 4,872 | 4,904, 4,666, 4,958 |

The ranges overlap, except for the query p50. Both versions miss a write p99 of 50 ms; [other runs](write-tail-latency.md) relate that to slow syncs.

## A lost server and its successor

Three servers of two cores, in tmpfs, at three quarters of their capacity. Both versions had a replacement delay of 15 s.

```sh
logvec bench --server-cores 0-1/2-3/4-5 --rate 0.106 --log-flag=--replacement-delay=15s \
    --scenario 0:load=0.75,5:kill=1,7:start=4,20:mark,25:mark,35:end
```

| Query p99, ms | `52382ff` | `f56e005` |
|---|---|---|
| Before the kill | 12, 10, 11 | 14, 14, 13 |
| The 2 s after it | 194, 195, 150 | 115, 160, 174 |
| Until the delay ends | 27, 20, 25 | 21, 26, 24 |
| The next 5 s | 17, 47, 21 | 33, 38, 50 |
| The next 10 s | 20, 37, 18 | 19, 19, 19 |

The [flush before a snapshot](../decisions/fast-replacement.md) caused no refusal. While the server was down, each run of either version had 1 to 14 refusals, whose cause was not examined.

## Overload

The figures of `7834df1` are in [the manual](../../docs/operations/performance.md#overload). Earlier runs of admission per poll cycle, on another machine with a smaller data set and
a longer overload, were better. Through HAProxy they answered 19,500 to 22,400 requests/s in time, at a p99 of 128, 185 and 148 ms. Directly, and before the longer batches, they answered 17,400 to 17,700,
at 165, 219 and 196 ms. The cause of the difference was not isolated.
