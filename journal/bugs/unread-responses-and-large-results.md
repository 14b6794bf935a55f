# Unread responses and large results exceeded the memory bound

- **Found by** the independent tests of overload.
- **Symptom.** 60 clients that read only the headers of a 20 MB response, or concurrent results of 8 million values, exceeded the bound.
- **Causes.** A query released its memory before its response was sent. A reservation was cut to a namespace's share of 128 MiB, and each decoded value took 32 bytes.
- **Fixes.**
  - A response above 128 KiB counts against its own budget until it is sent. While others wait, a stalled one is aborted.
  - A query that needs over 192 MiB also takes a single permit. It already holds a whole share then, so it waits for nothing else.
  - Beyond 32 MiB of structure, a result keeps its rows in the stored encoding. That also admits results which 0.2.0 served and the [limit on structure](crash-8-result-overhead.md) had refused.
  - A large result reserves the memory of its JSON.
- **Not chosen.** Keeping the query's own reservation during the download would let slow clients block cold queries.
- **Cost.** A large response is copied once more, and a packed row is decoded twice.
- **Changed test.** The two results of `empty_values_and_names_count_against_the_result_limit` now succeed within the same memory. A larger one checks the refusal.
- **Tests.** `unread_responses_stay_within_their_budget`, `queries_far_above_a_share_run_one_at_a_time`, `packed_rows_keep_their_values`, `a_result_beyond_the_limit_of_its_structure_is_refused`.
