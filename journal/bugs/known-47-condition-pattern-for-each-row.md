# A write condition's automaton was built again for each row

**Found by** the review of security, which left it open.

**Symptom.** 10,000 conditional upserts took 0.73 s with the pattern `(\w?){100}\d`, and 0.1 s with a comparison. A query with that pattern took 0.04 s.

**Cause.** The condition was already compiled once for a write. But each row got a new cache of the lazy DFA, and so computed its states again.

**Fix.** The expression keeps the cache between rows. It drops one above 8 KiB plus twice its NFA, since a filter may have thousands of patterns whose caches could each reach 2 MB.
The same write then took 0.13 and 0.14 s, and one with a word boundary fell from 1.06 s to 0.16 and 0.19.

**Test.** `rows_of_a_condition_share_the_states_of_its_automaton`.
