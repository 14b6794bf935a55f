# A later vector page evaluated its filter up to 15 times at once

- **Found by** the independent test of clients.
- **Symptom.** One `ANN` query with an offset of 9,999 and 12 MB of lists took 2,143 MiB, with a bound of 768.
- **Cause.** Each stage of the page compiled and read its own copy of the filter.
- **Fix.** The stages share one evaluation. The query peaks at 573 MiB.
- **Test.** `the_stages_of_a_vector_page_share_their_filter`.
