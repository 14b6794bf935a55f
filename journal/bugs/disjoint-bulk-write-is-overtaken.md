# A bulk write was refused for newer writes to other rows

- **Found by** the independent comparison with release 0.2.0.
- **Symptom.** Of five concurrent upserts of 40 MB beside small writes to other ids, one or two got the 429 of an overtaken write. 0.2.0 committed all.
- **Cause.** Small writes pass a queued body above 32 MiB after 2 s, and are compared with it once it is parsed. The footprint of another bulk write evicted them
  from the 16 MiB of remembered writes before that. An eviction marked every unparsed earlier write as overtaken.
- **Fix.** Such a write keeps the evicted footprints until it ends, and compares them with its own.
- **Cost.** Up to 32 MiB more while such writes are pending. Beyond that, they are still refused.
- **Test.** `unparsed_write_follows_a_forgotten_write_only_if_they_are_disjoint`.
