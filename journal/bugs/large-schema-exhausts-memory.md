# Schema updates with a million entries exhausted a node's memory

- **Found by** the independent test of variants of the known bugs.
- **Symptom.** Six invalid schemas of 15 MB took over 3.5 GB.
- **Cause.** All entries were built before the limit of attributes applied, and the schema route reserved no memory for parsing.
- **Fix.** The parser keeps 5,001 entries, and refuses more than 5,000. The route shares the code and the budget of a write.
- **Test.** `bounds_the_entries_of_a_schema`.
