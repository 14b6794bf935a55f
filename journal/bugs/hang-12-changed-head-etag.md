# A new ETag made a namespace unwritable

- **Found by** the independent tests of the core under faults and of storage.
- **Symptom.** After the head was stored again with the same bytes, as by a re-encryption, every write got a 503 while the owner cached it.
- **Cause.** `install_head` ignores a head with an equal sequence, so each swap named the old ETag.
- **Fix.** A read adopts the new ETag if the cached head has not changed since the read began. Adopting it in `install_head` was rejected:
  a leased query or a peer's update could then restore the old one.
- **Cost.** None.
- **Test.** `write_succeeds_after_the_unchanged_head_gets_a_new_etag`.
