# The retry of an applied write got a refusal

- **Found by** the independent test of answers and clients.
- **Symptom.** The response to a write was lost. Before the SDK's retry, another client set `read_only` or dropped the attribute of the filter. The call raised a 403 or a 400, although it had deleted rows.
- **Cause.** A mutation checked the state of its namespace before it checked whether an earlier attempt may have applied.
- **Fix** (`commit/group.rs`). The commit turns each refusal of such a retry into `unknown_outcome`. The documented 404 of a repeated deletion and 400 of a repeated copy stay.
- **Tests.** `retry_of_an_applied_write_is_not_refused_for_a_newer_state`, `retry_of_an_unapplied_write_gets_its_refusal`.
