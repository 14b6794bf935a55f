# A write with sparse attributes exhausted the memory

**Found by:** The independent test of clients and exactness.

**Symptom:** A write of 37 MB, with 4M rows of which 255 had 1,024 attributes, took over 3 GiB.

**Cause:** A column has an element for every row, and the write reserved only the size of its body.

**Fix:** The builder estimates its columns. A write whose columns exceed its rows reserves memory and streams its output, and so does a
merge with large columns. Above 1 GiB the write is a 400. Sparse columns would also save the stored bytes, but need a new segment format.

**Cost:** A new limit. Merges still store dense columns.

**Tests:** `write_whose_columns_exceed_the_memory_is_refused_before_its_build`.
