# Slow downloads blocked other namespaces' queries

- **Found by** the independent test of answers, clients and connectors.
- **Symptom.** Beside two downloads of 111 MB at 2 MB/s, 9 of 12 other queries got a 429.
- **Cause.** With [the budget of responses](unread-responses-and-large-results.md), a large or waiting response kept a whole share of the query memory, and small responses queued behind it.
- **Fix.** A response keeps only the query memory that it needs, and all of them at most 128 MiB. Responses up to 4 MiB have their own budget.
- **Cost.** The budgets total 256 MiB instead of 128. A download beyond them gets a 429.
- **Test.** `slow_downloads_do_not_delay_other_namespaces`.
