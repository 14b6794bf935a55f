# A merge of long keys with one prefix exceeded the memory bound

- **Found by** a review of [the sort of long keys](merge-of-long-values.md).
- **Symptom.** 5M values whose first 512 bytes were equal took a node to 878 MiB, with a bound of 768. With distinct prefixes, it reached 600 MiB.
- **Cause.** The sort held about 200 bytes for each key with the same prefix.
- **Fix.** It sorts indexes of compact terms, and compares bytes in one buffer. That takes about 50 bytes for each key, and a debug build peaked at 646 MiB.
- **Cost.** A pass over 1M keys or more compares 8 bytes of each instead of 64.
- **Test.** `sorts_a_million_keys_with_one_prefix_in_compact_form`.
