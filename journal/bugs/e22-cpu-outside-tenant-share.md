# E22: a tenant's work exceeds its half of the processors

**Found by** a check of [the scan workers](scan-workers-across-tenants.md), and a run of [all loads of `tools/isolation`](unmetered-block-verification.md#all-loads).

**Symptom.** In `large_scans_exceed_half_of_processors.py`, one tenant's queries on 140,000 rows use 1.9 of 3 processors. On 120,000 rows they use 1.0.
Beside `burst`, another tenant's p99 was 79 ms. With 2 processors per query node, it was 63 to 75 ms beside `wide-embeddings`, `conjunction` and `offset`.
`e462288` gave 17 to 43 ms. The script does not check those latencies, which need an idle machine.

**Cause.** The scan workers run outside the scheduler's limit per tenant. No `Meter` covers the transfer of replies between query nodes, or the probes
for a stalled node. The rest of the latency was not identified.

**Open.**

Capping a tenant's scan workers at half of the processors would pass the script. It was not done, because by arithmetic one collection of 20 million rows needs 9.6 of 16 cores
for 400 queries per second, at 1.2 ms per million rows.
