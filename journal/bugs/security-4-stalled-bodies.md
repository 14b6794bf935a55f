# One key's stalled bodies refused or delayed all other keys

**Found by** the independent tests of overload and of clients.

**Symptom.** 200 requests that sent only their headers, each to another invented name, gave every query and small write of
other keys a 429 for 60 s. One chunked upload that stalled after 1 MB delayed other namespaces' writes of 1 MB by 45 s.

**Cause.** A body reserved its whole size before a byte had arrived, and kept it through a stall. A share belonged to a
namespace name, of which a key has any number.

**Fix.**

- A body reserves nothing until 16 KiB have arrived. If it then arrives too slowly for its timeout during 500 ms, it releases
  the reservation and keeps its received bytes in a separate budget. If they do not fit there, it gets a 408 after 3 s, but
  only while others wait.
- Every queue serves the API key that holds the least first. A reserve of an eighth beyond the capacity admits keys that hold
  little at once. The limit on reads in flight has the same reserve.

**Rejected.** Reserving bytes as they arrive deadlocks when partial bodies fill the budget. A cap for each key within the
capacity would shrink every queue of a deployment that has one key for all its namespaces.

**Cost.** Up to 40 MiB for stalled bodies, and with several keys up to an eighth more of each resource.

**Tests.** `stalled_uploads.rs` and `api_key_cannot_multiply_its_share_with_many_tenants`. Two earlier tests held memory with
stalled bodies. They now do so with slow ones, and keep their assertions.
