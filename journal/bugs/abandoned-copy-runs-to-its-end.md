# A copy whose client had left ran to its end

- **Found by** the independent test of the operator's procedures.
- **Symptom.** A copy uploaded 66 parts after its client's timeout, and the next copy got a 429. Each retry of an SDK adds such a copy.
- **Cause.** Only a queued copy checked its client. A running one let its requests end, so that none outlasted the cleanup.
- **Fix.** A running copy is cancelled like a queued one. The store may still complete a cancelled request, so the objects are deleted at once and again after 120 s. The sweep covers a later one.
- **Cost.** If its owner is evicted in a pause of 1.1 to 1.5 s, a running copy fails and the SDK retries it. The entry node used to send it to the next owner.
- **Test.** `abandoned_copy_stops_and_deletes_what_the_store_completes_later`.
