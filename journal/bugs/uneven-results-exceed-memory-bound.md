# Results of uneven rows, and groups, exceeded the memory bound

- **Found by** the independent test of clients and answers.
- **Symptom.** 400 clients read 11 MB each from one node, which reached 1,204 to 1,582 MiB with a bound of 768.
- **Cause.** A query reserved its result by the mean row size, and groups not at all. A plan built up to 16 MiB without a reservation, and the result then waited for memory.
- **Fix.** A plan pauses for memory once its result has 1 MiB. If it must wait, it is dropped and starts again afterwards, so a waiting query holds nothing. The peaks are 595 and 643 MiB.
- **Test.** `tests/faults/concurrent_results_exceed_memory_bound.py`, with `--uneven` and `--groups`.
