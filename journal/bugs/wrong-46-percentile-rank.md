# The 0.99 quantile of 20 and 900 was 20

**Found by** the trial of public bug reports. The independent test of queries noticed that the quantiles 0 and 1 rounded integers above 2^53.

**Cause.** The sketch selects the index `floor(q * (n - 1))`, and keeps its extremes as floats. The tests' reference had the same formula.

**Fix.** The result is the nearest rank, `ceil(q * n)`, corrected where that product is rounded up, as 0.07 times 100 is. A segment with a large extreme sends its exact key as a further accumulator, which version 0.4.0 ignores.
An integer `Sum` beyond 64 bits stays a float: it is the exact sum, rounded once. The manual now says so.

**Test.** `api/percentiles.rs`.
