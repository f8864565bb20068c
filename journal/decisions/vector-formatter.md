# Embeddings in responses

**Problem.** A top 100 with embeddings cost 41 to 49 ns per component through HTTP, 57% of it in `AppendFloat32`, which takes about 100 instructions per value.

**Decision.** An AVX2 kernel does the same integer arithmetic for four values. It produces two words and an offset per value, which a Go loop stores. It covers magnitudes from 2^-19 to below 4,
whose digits fit in 32 bits. Other values, and those whose last eight fraction digits are zeros, take `AppendFloat32`. The text is the same: `-float-stride 1` compares every value of that range.

`BenchmarkAppendVector` took 3.6 µs for 384 values instead of 9.5, in one run each on a busy machine.

A request can also ask for base64, which has 5.3 bytes per component instead of about 12. That is a field of the body and not a name in `include`, because the response keeps its columns.
