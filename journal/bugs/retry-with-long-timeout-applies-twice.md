# A retry after a long timeout applied twice

- **Found by** the independent test of the core under faults.
- **Symptom.** The request history had a gap, and a retry came 125 s after its first attempt. It undid a newer write.
- **Cause.** A gap counted for 120 s for each retry, which covers only the SDKs' default timeout of 60 s.
- **Fix.** A longer timeout in `x-stainless-read-timeout` or `x-stainless-timeout` extends that time, up to the 10 minutes of the history.
  The Python SDK omits its header only for `timeout=None`, so its requests without one get those 10 minutes.
- **What remains.** TypeScript sends no header for the timeout of a whole client, and a 0.2.0 forwarder drops all of them. Such a retry equals that of a default client
  whose first attempt came after the gap and did not apply, and the head is the same in both cases. That one must survive a failover, so no rule serves both.
  A larger stored history only moves the limit, and each commit uploads it.
- **Tests.** `retry_with_a_long_timeout_does_not_repeat_a_write_whose_receipt_was_displaced`.
  `retry_with_an_unstated_timeout_does_not_repeat_a_write_whose_receipt_was_displaced` is an expected failure.
