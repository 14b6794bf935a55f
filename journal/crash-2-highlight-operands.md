# crash-2: parsing highlights exhausted the memory

- **Found by** the independent test of crashes and overload.
- **Symptom.** A query of 400 KB to an absent namespace took 4 GiB on three nodes in turn.
- **Cause.** The parser copied the ranking's BM25 operands for each highlight, before any limit was checked.
- **Fix.** A highlight refers to the ranking, and the binder resolves that after it has checked the counts. Each highlighter's tokens count as working memory.
- **Not chosen.** Checking the limits in the parser: 32 valid highlights still multiply a body of 16 MiB.
- **Cost.** A highlight without BM25 on an absent namespace is a 404 instead of a 400.
- **Test.** `highlights_do_not_copy_the_operands_of_the_ranking`.
