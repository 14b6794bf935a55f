# The distinct tokens of one row exceed the memory bound

- **Found by** the independent test of variants of known bugs.
- **Symptom.** An upsert of one 60 MiB row with 9M distinct tokens takes 1,198 MiB, against a bound of 768. The same values in eight rows took 657 MiB.
- **Probable cause.** The segment builder applies its memory limit only between rows.
- **Fixed** [later](known-24-large-rows-exceed-memory-bound.md).
- **Test.** `memory_bound_has_exceptions.py --distinct-tokens`.
