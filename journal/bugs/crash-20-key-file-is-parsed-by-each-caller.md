# Each use of a key parsed the whole key file

**Found by** the independent test of tenants.

**Symptom.** With 100,000 keys, one query of 200 cold namespaces took 1.1 to 2.1 GiB.

**Cause.** Each call read and parsed the file on a thread of its own.

**Fix.** At most two reads run, and callers share the next one. It starts after their calls, so a changed file still applies at once, which a periodic reload would have lost.

**Tests.** `waiting_callers_share_one_read_and_a_later_caller_has_its_own`, `cold_encrypted_namespaces_exhaust_memory.py`.
