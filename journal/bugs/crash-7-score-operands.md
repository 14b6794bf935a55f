# crash-7: each score operand kept its own memory

- **Found by** the independent tests of overload and of filter results.
- **Symptom.** A `Sum` of 9,000 attributes, or a `Max` of 4,000 filters, took gigabytes on 50,000 rows.
- **Cause.** Each operand decoded its own dictionary, `Max` kept the ties of all operands, and nothing counted either.
- **Fix.** A request shares its columns, and `Max` reduces after each operand. At most 1,024 operators of an expression wait for one round, and a DFA cache lasts for one scan.
  What still grows with the operands counts as working memory, which the plan reserves from the node above 16 MiB. Subqueries that exceed 128 MiB together run one at a time, and one that does alone is a 400.
- **Not chosen.** An estimate before the query cannot know which filters the indexes decide, and would refuse long lists of globs that need no memory.
- **Cost.** A cold query can take another round for each 1,024 operators. The sequential evaluation repeats the work before it.
- **Tests.** `score_operands_share_their_columns_and_hits`, `products_of_limits_stay_within_the_memory_of_queries`, `subqueries_that_do_not_fit_together_run_in_turn`.
