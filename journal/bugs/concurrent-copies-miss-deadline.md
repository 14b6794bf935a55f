# Concurrent copies missed their deadlines

**Found by.** `concurrent_copies_exceed_node_bandwidth.py`, a test of the verification of copies.

**Symptom.** Of 300 copies of 10 MB on a node that receives 100 MB/s, some got a 503.

**Cause.** A copy downloads its pages to verify them. All copies shared the link, and no deadline allowed for the others.

**Fix.** A node runs 32 copies of up to 16 MiB, 8 of up to 1 GiB and 4 larger ones at once. The wait does not count toward the deadline.

**Cost.** A copy's duration has no bound while others are ahead of it. It leaves the queue with its client.

**Test.** `concurrent_copies_beyond_the_bandwidth_wait_and_succeed`, which replaces the script.
