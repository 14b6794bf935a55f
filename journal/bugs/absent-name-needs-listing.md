# An absent name depended on listings

**Found by.** The independent test of operations.

**Symptom.** While only LISTs hung, a request for an absent namespace failed after 55 s. Release 0.2.0 answered at once.

**Cause.** A node that finds no head lists the name's markers, to tell whether the head is lost.

**Fix.** If that listing fails or takes 1.5 s, the node reads the first marker and the head record by their keys. Without a record, an absent or pending
marker means an absent namespace. Anything else still needs the listing. The sweep also stores the record of a name that 0.2.0 deleted and created again.

**Cost.** Two GETs for an absent name while listings are slow. Until that sweep, the lost head of such a name is a 404 while listings fail.

**Test.** `outage_of_listings_blocks_no_new_name_and_hides_no_lost_head`.
