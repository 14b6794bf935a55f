# Guarding the main job's cost in CI

Between 0.2.0 and 0.3.0, a cold query's bytes rose from 1.38 to 3.99 MB and the fleet benchmark stopped loading, while CI passed.
The process tests had budgets for single queries at 20,000 rows, which a fix could raise one at a time, and counted neither codes nor PUTs.

| Option | Result |
|---|---|
| Count on real processes | Not built. Hedges and the loader race with the query there, so the existing tests need exemptions for them |
| Count in virtual time, through the HTTP router | Chosen. 100 queries of the mix and 100 saves at each of two sizes take 21 s |

| Mean, when the guard was added | 10,000 rows | 50,000 rows |
|---|--:|--:|
| Cold rounds | 3.01 | 3.00 |
| Cold GETs | 9.17 | 17.47 |
| Cold MB | 1.28 | 4.67 |
| Scanned codes | 8,210 | 40,539 |
| PUTs of a save | 1.16 | 1.14 |
| MB that a save uploads | 0.66 | 0.61 |

Each budget is 1% to 8% above its figure. The test also fails if a budget exceeds its figure by a quarter, so an improvement has to lower it.
The first version counted all storage requests during the warm queries, and failed when the sweep's share changed from 3 to 2. It now counts only the namespace's keys, and requires none.

## The duration of CI

The serial steps took 1,003 s. The recall tests are single-threaded and long, and most fault scripts wait for timeouts, so the steps now run side by side:
first all builds and installations, and then all suites, with those in virtual time at a low priority. A run from an empty target directory took about 430 s on a machine with other load,
including the new proxy and upgrade suites. Running the timing-dependent fault scripts only nightly was not needed.

## Import cycles

`scripts/check_module_cycles.py` counts a visible method that one module adds to another's type as a dependency. Imports alone would not show that the owner of the type can call it.
