# crash-8: the result limit ignored empty values and names

- **Found by** the independent test of crashes and overload.
- **Symptom.** 16 subqueries on 20 MB of empty strings took over 4 GiB, and booleans with long names gave a response of 1.4 GB.
- **Cause.** The limit counted logical bytes, but a value takes 32 bytes and a copy of its name.
- **Fix.** A second limit counts that overhead, and a result above 16 MiB reserves query memory as it grows.
- **Not chosen.** Adding the overhead to the 64 MiB would refuse 10,000 rows with 768 floats each, and some single documents.
- **Cost.** A result with over about 8 million values is a 400.
- **Test.** `empty_values_and_names_count_against_the_result_limit`.
