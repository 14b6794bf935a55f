# Throttling restarted the scan after a lost index

- **Found by** a review of changed tests, which restored an earlier workload.
- **Symptom.** After one listing had been throttled for 100 s, the next purge repeated all 16,384 listings.
- **Cause.** The eight attempts of a step were only 2 s apart.
- **Fix.** The delay doubles, to about 4 minutes in all.
- **Cost.** After a long fault, the scan can resume about 2 minutes after the repair.
- **Test.** `purge_fails_until_a_throttled_scan_has_ended`.
