# `_debug/recall` reported 1.0 without a comparison

Found by the independent test of vector search. It did so after a new vector column sorted first by name.

**Cause.** The route sampled all rows, dropped those without that column, and counted no miss in no sample. A filter without matches had the same effect.

**Fix.** It samples the rows that have a vector, in the first column that has any. A request that compares no row is a 400. For a further column, that costs one read of 4 bytes a row.

**Test.** `recall_samples_only_rows_that_have_a_vector`.
