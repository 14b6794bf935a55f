# A write's filter refused untyped attributes beyond 1,024

**Found by** the review of [the fix for misspelled names](write-filter-on-unrecorded-name.md).

**Symptom.** After `null` was written to over 1,024 new names, a write's filter on a further one was a 400.

**Cause.** The head recorded only that there were further names, and a write must not take a misspelled one for them.

**Fix.** It records a digest of 48 bits for each of 16,384 further names. The digests are entries of the same list, so no record changes. A name loses its digest when it gets a type or is dropped.

The digests need format version 5. At first they did not, and the independent test of this fix found that 0.4.0, after a rollback, exported them as names, which an import refused.

**Not chosen.** A Bloom filter of fixed size. As it fills, it accepts misspelled names, whose negated filter deletes every row.

**Limit.** A head is finite, so a write's filter still refuses the names beyond 17,408, and after an import those beyond 1,024. Declaring a type avoids that.

**Cost.** Up to 224 KiB in the head of such a namespace.

**Tests.** `a_write_filter_accepts_an_untyped_attribute_beyond_the_first_1024`, `format_version_4_has_no_digests_of_untyped_names`, and the expected failure for 17,408.
