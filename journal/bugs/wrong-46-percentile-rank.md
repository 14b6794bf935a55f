# The 0.99 quantile of 20 and 900 was 20

**Found by** the trial of public bug reports. The independent test of queries noticed that the quantiles 0 and 1 rounded integers above 2^53.

**Cause.** The sketch selects the index `floor(q * (n - 1))`, and keeps its extremes as floats. The tests' reference had the same formula.

**Fix.** The result is the nearest rank, `ceil(q * n)`, corrected where that product is rounded up, as 0.07 times 100 is. A segment with a large extreme sends its exact key as a further accumulator, which version 0.4.0 ignores.
The independent test of clients added that an integer `Sum` beyond 64 bits became a float, and a float one null. Both are now the 400 that any other overflow is. An exact longer integer would need a type of value that no client has.

**Test.** `api/percentiles.rs` and `a_sum_outside_the_range_of_its_type_is_refused`.
