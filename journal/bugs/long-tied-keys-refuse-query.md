# An order by long keys with one prefix was refused in many namespaces

**Found by** the generated test of limits, `request_limits`.

**Symptom.** A page of 300 rows from 256 namespaces, whose keys of 8 KB shared their first 128 bytes, was a 400 that blamed the query's memory.

**Cause.** The merge read the whole keys of all units' tied rows at once.

**Fix.** If over two pages of rows tie, it reads eight of their keys. If all would exceed the memory of a merge, it reduces a few units at a time. The query takes 105 MiB.

**Cost.** One further task with so many ties. A few much longer keys that the sample misses can still cause the 400.

**Test.** `each_of_256_namespaces_fills_a_page_with_long_keys_of_one_prefix`.
