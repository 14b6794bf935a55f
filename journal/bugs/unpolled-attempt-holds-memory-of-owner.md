# Unpolled compressed writes refused those of other keys

- **Found by** the independent test of nodes.
- **Symptom.** After three gzip writes of 33 MB got no poll, other gzip writes got 429s for 35 s.
- **Cause.** An operation yielded only to the waiters for the budget of its received body. Its attempt also holds the decompressed body, and on another owner the forwarded one.
- **Fix** (`owner_requests.rs`). The owner refuses an attempt whose poll is 10 s late while others wait for one of those budgets. The operation stays, and a later poll starts another attempt.
- **Cost.** That poll gets one more 202.
- **Test.** `unpolled_attempt_yields_the_memory_of_its_owner_and_still_applies`.
