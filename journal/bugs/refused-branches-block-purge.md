# Refused branch operations made each purge of their source fail

- **Found by** the independent test of storage and the data lifecycle.
- **Symptom.** While clients repeated `branch_from_namespace` for existing branches 10 times a second, each purge of the source was a 503.
- **Cause.** A refused operation stores a reference and deletes it. A listed key that no longer existed counted as a damaged one, and restarted the whole traversal, at most four times.
- **Fix.** Only a listed key that the index lacks is read. If one is absent, a second listing adds the key that it may have hidden. It is an error only if that listing has the absent key again.
- **Cost.** A second LIST in that case.
- **Tests.** `refused_branch_operations_do_not_fail_a_purge_of_their_source`, `damaged_key_of_an_unindexed_reference_deletes_no_shared_segment`.
