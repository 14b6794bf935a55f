# Stalled connections exceeded the memory bound in an overload

- **Found by** the review of the memory budgets.
- **Symptom.** 8,500 uploads that stalled after 16 kB took an overloaded node from 627 to 1,013 MiB, with a bound of 768.
- **Cause.** Connections could fill the reservable memory, and the budgets granted it again. Such an upload takes about 45 KiB, and an idle connection 10.
- **Fix.** Each connection beyond 512 takes 32 KiB from the pool of the budgets. Bodies that wait for their client without a reservation may have an eighth of the reservable memory.
  Beyond that, the one that has waited longest gets a 408, and its connection closes. The same load takes 648 MiB.
- **Rejected.** A lower limit on connections would also refuse healthy clients. A timeout would come after the peak of a burst.
- **Cost.** Beside 7,000 idle connections, the overloaded node finished 24 patches and 27 bulk writes in 20 s instead of 37 and 34. That compares a debug build with a release build.
- **Tests.** `stalled_connections_exceed_memory_bound.py`, `budgets_borrow_only_what_connections_leave` and `only_the_longest_wait_beyond_the_limit_fails`.
