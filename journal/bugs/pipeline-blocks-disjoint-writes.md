# A pipeline blocked disjoint writes

- **Found by** a review of the order of writes.
- **Symptom.** While a client pipelined writes, every other write to the namespace waited up to 7.5 s.
- **Cause.** The [placeholder](pipelined-writes-are-overtaken.md) of the unread writes overlapped every write.
- **Fix.** It counts as an unparsed write, for which others wait at most 2 s. Only a write that overlaps the pipeline's latest one waits longer.
- **What remains.** The 2 s, since the rows of an unread request are unknown.
- **Test.** `pipeline_blocks_other_rows_only_as_long_as_an_unparsed_write`. `disjoint_write_does_not_wait_for_a_pipeline` is an expected failure.
