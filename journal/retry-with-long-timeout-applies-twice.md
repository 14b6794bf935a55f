# A retry after a long timeout applied twice

- **Found by** the independent test of the core under faults.
- **Symptom.** The request history had a gap, and a retry came 125 s after its first attempt. It undid a newer write.
- **Cause.** A gap counted for 120 s for each retry, which covers only the SDKs' default timeout of 60 s.
- **Fix.** A longer timeout in `x-stainless-read-timeout` or `x-stainless-timeout` extends that time, up to the 10 minutes of the history.
- **What remains.** Python sends no header for `timeout=None`, TypeScript none for the timeout of a whole client, and a 0.2.0 forwarder drops both.
  Counting 10 minutes without a header would refuse the retries of default TypeScript clients after each failover of a busy namespace.
- **Test.** `retry_with_a_long_timeout_does_not_repeat_a_write_whose_receipt_was_displaced`.
