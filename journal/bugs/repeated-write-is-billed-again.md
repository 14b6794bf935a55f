# The repeat of a write was billed again

- **Found by** the independent test of the runbooks.
- **Symptom.** One copy, sent five times with one `Idempotency-Key`, had five times the `written_bytes`.
- **Cause.** The handlers metered each successful response.
- **Fix.** A response from a receipt is not metered, also at the start of an asynchronous copy. Its `billing` still equals that of the first.
- **Cost.** A write whose first attempt committed without a response is not billed at all, like the counts that a crash loses.
- **Test.** `usage_omits_the_repeats_of_a_key`.
