# `ApproxPercentile` returns 0 for a subnormal value

**Found by** the independent test of clients. Open.

**How it showed.** The median of -1, 1e-310 and 1 is 0, which is not within 1%. The absolute error is below 2.3e-308.

**Cause.** The sketch counts every magnitude up to `f64::MIN_POSITIVE` as zero.

**Why it stays.** That bound is part of the sketch's configuration, which nodes send each other, and the library refuses to merge sketches whose configurations differ.
A lower one would fail every percentile of a scattered namespace beside a node of 0.4.0. The query engine does not know its peers' versions. This is from the library's source; nothing was built.

**Test.** `percentile_of_subnormal_values_is_within_one_percent` is the expected failure.
