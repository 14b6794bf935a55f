# `export` kept its small pages after a few large rows

- **Found by** the independent test of clients and connectors.
- **Cause.** `top_k` was halved after a response exceeded its limit, and never raised.
- **Fix.** It doubles after a page of at most an eighth of that limit.
- **Test.** `page_size_recovers_after_large_rows`.
