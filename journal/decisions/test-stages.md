# Stages of the test suite

## Problem

With all stages at once, on 32 shared cores at a load average near 100, all 18 tests of `test/chaos` failed in two of
two runs: TLS handshakes and object store requests timed out for a minute. All figures here are from that busy machine.

## Cause

The driver forwards all traffic of its clusters, and a new connection must finish its handshake within the RPC silence
timeout of 750 ms. Eighteen clusters are about 170 processes, which competed with 50 race-instrumented packages. With
the chaos tests alone, a sleep of 10 ms in the driver already took up to 490 ms. The proxy also looked up each
connection's dialer under one mutex: of 23,439 connections, 1,814 were closed by their dialer before the lookup, after a
mean wait of 641 ms. Each timeout causes a redial 25 ms later, so the overload sustains itself.

| Option | Result |
|---|---|
| Chaos tests alone, unchanged proxy, 18 clusters | Passed at a load average of 80 |
| Lookups outside the mutex with one shared scan, 18 clusters | Passed at 170; at least 9 tests failed at 317. Not sufficient |
| Also one cluster per four cores, and real-time stages after the CPU-bound ones (chosen) | Passed in two of two runs at 60 to 170, in 156 and 140 s. The suite took 607 and 616 s |

The larger default shard count was a wrong guess: these tests use four shards.

## A stalled supervisor

Once, `logvec up` made no progress for 60 s between starting two children, and printed nothing. In the source of Go
1.27.3, `reentersyscall` checks for a pending stop of the world before it marks the goroutine as in a system call, and
`stopTheWorldWithSema` scans for such goroutines only once. The monitor thread then sleeps until the next timer, or for
60 s. That fits the symptom, because the supervisor had no timer and its waits for children block indefinitely. It is
not confirmed: neither 1,381 starts nor 40,000 iterations of a small program reproduced the stall. The supervisor now
keeps a timer pending while it starts its children.
