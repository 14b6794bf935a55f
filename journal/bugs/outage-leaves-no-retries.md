# After an outage, a transient error was not retried

- **Found by** the independent check of request histories.
- **Symptom.** 20 s after an outage of 5 s, one 500 of the store failed a query.
- **Cause.** Only successes of the same class and bucket refilled the budget of retries, and an idle bucket has none.
- **Fix.** A budget that has seen no failure for 3 s gets 20 retries. Failures that continue still get none.
- **Rejected.** A refill by time would add a constant load to a failing store, for each node and bucket. Reads of the map reach only one bucket.
- **Test.** `retries_return_only_after_the_failures_have_ended`.
