# The receipts of a group were reordered

- **Found by** the simulation, with `InvalidHead` in one of 20,000 seeds.
- **Symptom.** A head listed the receipts of two writes against their commit order. Its rows were correct.
- **Cause.** The cluster switched to format version 3 between the two applications. That shortens the life of a receipt, and the log is ordered by expiry.
- **Fix.** Such a group is applied again.
- **Test.** `receipts_of_a_group_keep_their_order_when_the_format_version_rises`.
