# A bit that flipped between two nodes became durable

- **Found by** the independent follow-up of open leads, with a proxy that inverts one bit.
- **Symptom:** a replica cached a damaged deletion bitmap, became the owner and stored it. One row was lost, and a deleted one returned.
- **Cause:** nothing but TCP's checksum protected the bodies between nodes. That included forwarded writes, their paths and query results.
- **Fix:** the signature of every request and response covers its path or status, its headers and an XXH3 checksum of its body. A damaged request is rejected and sent again.
  A damaged response counts as none: a read is repeated, and a write has an unknown outcome.
- **Cost:** each side hashes each body once, in steps of 1 MiB.
- **Tests:** `damaged_request_or_response_is_sent_again`, `read_with_a_damaged_path_does_not_return_another_namespace`.
