# A store's throttling with status 400 was not retried

- **Symptom.** One `400 ThrottlingException` failed a write or a cold query with a 503.
- **Cause.** The status decided, and a few codes were found by a substring search, which could also match a key in the error document.
- **Fix.** The parsed code decides first, with any status. The lists follow botocore's standard retry mode and minio-go, with codes of other stores and those that S3 relays from KMS.
  A throttled swap still counts as one that may have applied.
- **Not retried.** `ExpiredToken` and `RequestTimeTooSkewed`. A retry within a second fixes neither, and a refusal names the cause at start-up.
- **Test.** `throttling_and_transient_codes_are_retried_with_any_status`.
