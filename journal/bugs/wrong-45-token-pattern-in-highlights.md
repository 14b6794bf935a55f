# A token's pattern added or replaced highlighted lines

**Found by** the independent test of queries, and the trial of public bug reports.

**Symptom.** With a token for `text Regex "License"`, a search for `retry` also returned the license's line. In a BM25 query, the token's lines replaced the query's.

**Cause.** The token's filter was joined to the query's, from which a line highlight takes its patterns.

**Fix.** The filter only [hides rows](../hidden-rows.md), and is no part of the request.

**Test.** `random_queries_of_a_token_have_the_responses_of_its_rows_alone`, whose tokens have a `Regex` and a `Glob` on the highlighted attribute.
