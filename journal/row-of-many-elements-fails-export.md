# A row with over 8.5M array elements fails an export

**Found by** the independent test of the operator's tools. It is open, and the fix of `crash-8` caused it.

**Symptom.** Nine patches each add an array of 1M strings to one row. `export` then exits with 1 and names the limit of a result.
0.2.0 exports that row. Nothing is lost: a copy of the namespace works, and a query can return the arrays separately.

**Cause.** A decoded array element takes 32 bytes, and a result may hold 260 MiB of them. One write cannot store more in a row, but patches can.

**Options.** None was built. Exempting a result of one row would let a query of a 64 MiB row allocate gigabytes, which is `crash-8` again.
Refusing the patch would lower a limit. A fix has to write the response from the stored row without decoding it, and `import` would have to split the row into patches.

**Test.** `tests/faults/row_of_many_elements_fails_export.py`, an expected failure.
