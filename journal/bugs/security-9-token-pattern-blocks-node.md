# A token's pattern stopped a node for all tenants

**Found by** the independent test of queries.

**Symptom.** Three requests for a token with a `Regex` of 40 KB made other tenants wait 30 s. A pattern within the limits delayed them by 0.45 s for each namespace of a query.

**Cause.** The check for a vacuous filter called the parser itself, and assumed that binding had bounded the pattern. The new route called it without binding, on a request thread.
Sessions bound the hidden rows there too.

**Fix.** The parsers are private to [`PatternBudget`](../pattern-permit.md), which needs a `PatternPermit`. A token with an invalid or oversized pattern is now a 400 when it is requested.

**Cost.** A plan with a regular expression passes through the pool once more.

**Test.** `pattern_of_a_new_token_is_parsed_on_the_pool_within_the_budget` and `only_a_simple_glob_is_parsed_outside_a_pool`.
