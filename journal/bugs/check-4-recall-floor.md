# A recall test had a floor of 0.9

Found by a review of the journal. `few_near_matches_do_not_displace_the_far_ones` accepted 0.9 for one cutoff, and omitted the worst known case: three near matches, and a tenth of the rows from rank 400 (0.910).

**Cause.** The second pass started only if a test on the gaps between distances detected the cutoff, and those gaps were within chance.

**Fix.** The [verification](../verified-vector-search.md) needs no such detection. The test has that case, and a floor of 0.95 for all.
