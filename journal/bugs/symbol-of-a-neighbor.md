# `#name#` matched `#name #other`

- **Found by** the independent test of clients and connectors.
- **Symptom.** A token filter with `#` on both sides matched, and deleted, rows in which one `#` belonged to a neighboring word.
- **Cause.** A leading and a trailing `#` were the same element of the sequence of parts.
- **Fix.** A trailing symbol has its own marker.
- **Test.** `symbol_of_a_neighbor_does_not_count`.
