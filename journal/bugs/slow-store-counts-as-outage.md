# A store that answered in 1.2 s counted as an outage

- **Found by** the independent test of recorded histories. 0.2.0 has it too.
- **Symptom.** Every strong query and write was a 503 as long as the store was that slow.
- **Cause.** A read of the map was cancelled after 1.1 s, and its retry had only the rest of the lease's 2 s. No attempt saw its answer, so the lease expired.
- **Fix.** The first attempt of a lease read may take its whole deadline. Hedges and the next poll cover a lost one.
- **Limit.** A store that needs over 2 s for every request gives no lease. It cannot be told from an outage, which must fail a query by then.
- **Test.** `store_that_answers_after_the_read_timeout_is_not_an_outage`.
