# A large patch got a 429 after it had read or built rows

- **Found by** the review of the known issues.
- **Symptom.** Of three concurrent patches of 80 MB of rows with slow builds, one read all its rows and then got a 429.
- **Cause.** A patch reserves memory again for each segment, and when its rows turn out larger than their stored size. Each wait had a timeout of 7 s, although its deadline is over a minute away.
- **Fix.** After its first reservation, a patch that builds outside the commit waits until its deadline.
- **Still open.** The first reservation keeps the timeout, since it sheds the excess of an overload, and since a waiting patch blocks overlapping writes. So do writes with the ordinary deadline.
- **Test.** `large_patch_that_has_read_rows_waits_for_memory_until_its_deadline`.
