# One row of long arrays or distinct tokens exceeded the memory bound

- **Found by** the independent test of variants of known bugs.
- **Symptom.** Patches of a row of 24M booleans took 1,113 MiB, and a row of 9M distinct tokens 1,221, with a bound of 768.
- **Causes.** A patch, a merge and a build each decoded the whole row, at 32 bytes for an element of 3. A build also held the terms of all fields until the end of a batch.
- **Fix.** An array of over 4,096 elements stays encoded in a patch and a merge, unless a condition reads it, and a build inverts it by element.
  A batch ends its runs when its terms take 64 MiB, also between two fields of one row. The two cases take 606 and 712 MiB.
- **Cost.** A segment with a row above 7 MiB encodes its rows on one thread.
- **Tests.** `memory_bound_has_exceptions.py` with `--long-arrays` and `--distinct-tokens`. `builds_the_same_segment_as_the_decoded_document` and `patch_has_the_effect_of_its_decoded_values` check the results.
