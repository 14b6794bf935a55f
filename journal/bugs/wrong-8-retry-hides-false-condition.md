# A retry reported a won compare-and-set as lost

- **Found by** the independent tests of clients and of the core under faults.
- **Symptom.** A write with a conditional and an unconditional patch committed, and its response was lost. The SDK's retry got a 200 whose
  counts and ids omitted the row that the call had changed.
- **Cause.** The check for a false condition compared total counts, in which the unconditional rows made up for the skipped ones.
- **Fix.** That check is gone. The commit refuses every [ambiguous retry](loss-7-retry-applies-twice.md) that has a condition. Any other
  retry has no applied attempt, so it now gets its true counts even if a condition is false.
- **Cost.** None beyond that of the request history.
- **Test.** `retry_of_an_applied_conditional_write_changes_nothing_and_reports_no_count`.
