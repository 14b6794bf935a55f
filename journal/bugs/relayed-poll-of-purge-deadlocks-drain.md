# A drain deadlocked with a purge whose poll it relayed

- **Found by** the independent test of the SDKs behind nginx. Confirming purges had caused it.
- **Symptom.** The drain and every purge of the cluster hung until that client timed out.
- **Cause.** A purge waits until a member with a closed port has left. That member waited for the response to the poll.
- **Fix.** A token says whether its operation is a purge. A node keeps its port open while it relays such a poll, so it erases its cache like any other.
  Once it is closing, it relays no further one, and returns a 202 with the same nonce after 1 s. Release 0.4.0 does neither, so a purge is confirmed only from format version 5.
- **Rejected.** Waiting for every relayed poll, which continuous writes would prolong without end. Not waiting for the member, which may still serve the erased rows.
- **Cost.** A drain lasts as long as the purges that it relays.
- **Test.** `node_closes_its_port_only_after_the_polls_of_purges_that_it_relays`.
