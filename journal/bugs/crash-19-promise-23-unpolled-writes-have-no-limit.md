# Unpolled writes took memory and connections without a limit

**Found by** the independent test of writes.

**Symptom.** Writes of one row whose 202 was never polled took 0.8 to 1.1 GiB. At 200 a second, they gave 429s to 40% of another key's forwarded writes.

**Cause.** The 202 frees the client's connection, which was the only bound on small writes. An attempt then held 70 KB and its forwarding connection for 9.5 s.

**Fix.** An entry node keeps 1,024 attempts that await a poll, of which a key may have half. A further attempt ends with its 202, and its poll starts another. Operations have a limit of 16,384 with the same shares, beyond which a write gets a 429.

**Rejected without a trial.** A 429 beyond 512 attempts would refuse a client whose polls queue behind its own writes. Ending the oldest attempt would end exactly the one whose poll comes next.

**Cost.** Beyond 512 unpolled writes of a key on one node, a write takes a further poll.

**Tests.** `few_attempts_await_their_polls_and_every_polled_write_applies`, `unpolled_writes_exceed_memory_bound.py`, `unpolled_writes_refuse_other_tenants.py`.

**Wrong guess.** That an operation without an attempt takes 3 KB. A node with 16,384 of them had 345 MiB, about 14 KB for each, so the first limit was halved.
