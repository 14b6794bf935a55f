# The benchmark sent queries after its window

**Found by** `fleet_corpus_is_stored_once_in_each_bucket_and_restored_after_a_run`, once, on a busy machine: 227 answers were checked, and 215 counted.

**Cause.** The burst of queries after a save was sent also if the save ended after the window. This is from reading the code; the failure was not repeated.

**Fix.** Such a burst is not sent. The test is unchanged.
