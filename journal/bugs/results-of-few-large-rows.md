# Results of up to 1,000 rows exceeded the memory bound

- **Found by** the independent test of answers, clients and connectors.
- **Symptom.** 400 clients that read 150 rows of 45 KB took 2,973 MiB.
- **Cause.** Such a result was built without a reservation, and then waited for a thread.
- **Fix.** A plan [reserves its result as it grows](uneven-results-exceed-memory-bound.md).
- **Replaced fix.** Rows of over 256 KiB at their mean stored size reserved 16 times that, which [delayed cold queries](result-reservation-delays-cold-queries.md).
- **Failed attempt.** A threshold of 1 MiB and a factor of 4 ignored compressed text, and left 1,532 MiB.
- **Test.** `tests/faults/results_up_to_1000_rows_exceed_memory_bound.py`. A test in virtual time passed without the fix.
