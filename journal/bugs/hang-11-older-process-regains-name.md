# A replaced process regained its name, and locked the newer one out

- **Found by** the independent check of request histories.
- **Symptom:** after a pause of the newer process, the older one was the member for good.
- **Cause:** an evicted process took any holder of its name for a newer one.
- **Fix:** a status names the first epoch that the process saw, and the time of that. An evicted process replaces a holder that is older. Barring a replaced process for good was rejected:
  it would stay out after a duplicate that was started by mistake has stopped.
- **Cost:** two probes a second by a replaced process.
- **Test:** `newer_process_regains_its_name_after_an_eviction`.
