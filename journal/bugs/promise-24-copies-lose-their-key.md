# One key's copies delayed those of all others

**Found by** the independent test of tenants.

**Symptom.** Behind 3,000 copies of one key, another key's copy took 43 s instead of 0.6 s.

**Cause.** The queue read the key from the current ticket, which a spawned task does not have. The table of asynchronous copies had no share by key.

**Fix.** The key is an argument of the queue, and is taken before the spawn. A full table has 512 further entries for keys that hold few.

**Tests.** `copies_of_one_key_do_not_delay_the_copy_of_another`, `copies_of_one_key_block_other_keys.py`.
