# `import` refused exports of small rows or long lines

**Found by** the independent test of the operator's tools.

**Symptom.** An export of 600,000 small rows got a 413, and one with a line of 144 MiB was refused. So was one in which a row
lacked its vector.

**Cause.** A batch was limited by bytes, but a node also limits the values. The line limit was half of the limit of a write.

**Fix.** A batch is halved after a 413, and a line may be as long as a write. An export marks the vector columns that some
rows lack. A document that patches have grown beyond one write [is imported with patches](row-of-many-elements-fails-export.md).

**Test.** `default_options_restore_rows_at_the_limits`.
