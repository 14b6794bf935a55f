# crash-2: parsing highlights exhausted the memory

- **Found by** the independent test of crashes and overload.
- **Symptom.** A query of 400 KB to an absent namespace took 4 GiB on three nodes in turn.
- **Cause.** The parser copied the ranking's BM25 operands for each highlight, before any limit was checked.
- **Fix.** A highlight refers to the ranking, and the binder resolves that after it has checked the counts. Each highlighter's tokens count as working memory.
- **Not chosen.** Checking the limits in the parser: 32 valid highlights still multiply a body of 16 MiB.
- **Elsewhere.** A query of 16 MB with 120 lists took 661 MiB, as JSON, operands and keys. Its parsed JSON is now limited to 96 MiB, and a body above 512 KiB reserves query memory.
- **Cost.** A query with over 2 to 3 million values is a 413. A highlight without BM25 on an absent namespace is a 404 instead of a 400.
- **Tests.** `highlights_do_not_copy_the_operands_of_the_ranking`, `the_lists_of_a_query_are_parsed_in_bounded_memory`.
