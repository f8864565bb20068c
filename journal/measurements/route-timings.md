# Timing every route, and requests above the limits

The load tests send small writes and top-10 queries. To find what they miss, `tools/routes/time_routes.py` times every
route on small and large inputs beside Chroma 1.5.9, and exceeds the stated limits. The table and the method are in
[docs/operations/route-timings.md](../../docs/operations/route-timings.md). All figures are from 14 to 16 cores of a shared AMD EPYC at a load average of 25 to 140.

Four changes came of it. Commits 203d575 (before) and 68ff6a6 (after) ran alternately, three times each, on a new
cluster. Each row below depends mainly on one change.

| Case | Before | After |
|---|---|---|
| 16 concurrent gets of an oversized result: peak MiB | 12,256; 10,664; 13,073 | 1,084; 1,091; 1,118 |
| The same: slowest refusal, ms | 9,981; 15,823; 12,094 | 28; 9; 50 |
| Get 10,000 embeddings, ms | 353; 623; 606 | 211; 260; 229 |
| Query with a regex on 50,000 rows, ms | 106; 172; 60 | 54; 53; 69 |
| 400 concurrent filters of 100,001 `$in` values: peak MiB | 7,701; 5,672; 4,840 | 1,297; 1,721; 2,074 |
| 400 concurrent updates of 100,001 IDs: peak MiB | 8,463; 6,137; 4,066 | 2,949; 5,017; 3,306 |
| Control: get 50,000 records, ms | 66; 578; 73 | 87; 123; 55 |
| Control: plain query, ms | 3.2; 4.4; 3.1 | 5.8; 3.5; 3.3 |

A peak includes what the earlier cases of the run left resident. The ranges of the regex query and of the updates
overlap, so these runs do not establish those two gains.

## An oversized result used unbounded memory

32 requests `{"limit": 256}` on 1 MiB documents took a query node to 18 GiB, and all ended in 413. The table appended
rows to a growing buffer until it passed 256 MiB. The scan limiter assumes 16 KiB per row, so it saw a cheap request and
admitted any number; the gateway reserves memory only once it has a result.

My first test exceeded the limit with 180,000 small rows. The scan limiter did queue those, and the peak was 3.5 GiB, which hid the defect.

The table now measures all rows first, from lengths alone. A refusal allocates nothing, and an accepted result is
allocated once at its exact size. Results of 1 MiB or more then pass a limiter of 512 MiB while they are encoded. A larger
row size in the scan cost would have queued every ordinary get, and still been a guess.

## Formatting floats

A get of embeddings was the slowest read for its size, and `strconv` took 49 ns per float. For magnitudes from 2^-19 to 8, the
significand times a power of five fits in 64 bits, so the shortest text takes one exact multiplication, and the digits
are split eight at a time. Other values still use `strconv`. A vector of 384 takes 5.6 µs instead of 18.7
(`BenchmarkAppendVector`). The text is identical for every magnitude from 2^-21 to 32 (`-float-stride 1`).

In a profile of large gets afterwards, system calls are 36%, floats 27%, scanning strings for escapes 15%, and copying and clearing
13%. I left it there.

## Regular expressions

Go's `regexp` has no DFA. The filter already had an NFA simulation for Unicode word boundaries, so a lazy DFA now caches its
steps, in about 1 MiB at most. Beyond that it uses the earlier code. Nanoseconds per document of about 200 bytes (`BenchmarkMatchRegex`, one run):

| Pattern | `regexp` | DFA |
|---|--:|--:|
| `\w+@\w+` | 10,203 | 501 |
| `(?i)invoice` | 7,116 | 578 |
| `t[aeo]+ s[a-f]{3}n` (the route's case) | 1,295 | 613 |
| `invoice [0-9]+` | 182 | 158 |

A rare text still reads every document. A trigram index would change the segment format, and was not built.

## Parser buffers

A refused `$in` list still built its hash set, and a pooled parser kept 12 MB of records after a body below 1 MiB.
Both are fixed, and the record array now doubles. The budget still counts three times the body, which is too little for
many short IDs. Reserving the worst case for every body would admit about a third as many ordinary bulk writes; that was not tried.

## Embeddings in parallel parts

A get of 10,000 embeddings was the worst case against Chroma, at 0.5 to 1.7 times its speed. Formatting takes 20 ns per number, and was already three
times as fast as `strconv`. The column is now rendered in parts of 65,536 numbers on up to four goroutines, within the tenant's share of the CPU.
`BenchmarkGetEmbeddings`, alternately on 8 processors of a busy machine: 171, 185 and 192 ms before; 123, 104 and 136 ms after.

## Scanning large strings

A query for 1 MiB documents was the closest case outside the catalog: 16 ms against Chroma's 23. A large response scans its text twice for
escapes. With AVX2, `BenchmarkAppendString` takes 51, 67 and 66 µs per MiB instead of 258, 304 and 286, alternately on a busy machine.
