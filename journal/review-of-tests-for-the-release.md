# Review of the tests for the release

A model that wrote none of the changes compared `2fce24c9` with `07bce56e`, by reading. No test was deleted, `.ci` is unchanged, and all 109 mutation patches apply.

| Check | Verdict |
|---|---|
| `--short-elements` of `memory_bound_has_exceptions.py` | **Weaker.** A missed deadline failed the suite. After such a failure it became an expected one; the product is unchanged. That marker also accepts excess memory, although this case is fixed. Require the bound separately |
| Simulation: poll after a further 202 | **Weaker** below format version 5, and than the promise: an applied write may get a 4xx once its receipt may be gone. That known issue has no expected failure. Version 5 is unaffected |
| Simulation: second commit that changes no row | Mostly stricter: 120 s instead of 10. **Weaker** with logs of 2 or 8 receipts: after that many keyed writes, it is permitted at once, even if the head has the receipt. Require its absence too |
| `check_watermark` | **Weaker**, following the manual: a status must name the damage, and the final catch-up permits no exclusion. But one corrupt read excuses it throughout the faults, and only the product restricts it to version 5 |
| Simulation: wait before the first read | **Weaker** in timing, but as strict as the promise, which permits a 429 under load. It awaits only queries in flight, for at most 5 s. The read still has one attempt. The failed seed was not replayed |
| Simulation: 500 of a repeated poll | As strict: it was accepted before, and the manual permits it. A 4xx within the window now fails |
| `probe_namespace` | Unchanged, but the quick seeds may repeat only one probe: stricter. Long runs have no limit |
| `stored_format/branch.rs` | As strict for its purpose: only the head's restore point records are uncounted, so a copied segment fails |
| `head/ancestry.rs` | As strict for the new marker, with an exact oracle. The case of a shortened copy is gone, since only its last commit is read |
| `test_overload_recovery.py` | Slightly stricter: status 1 is never repeated. But `run_check` turns every exception into status 2, so exceptions and timeouts are still repeated, or excused on busy cores. "Only a failed set-up" overstates it |
| Nine script cases and one recall test must now pass; `pin_survives_deploy.py`; the histories' exit status | Stricter |
| The histories' generators | As strict. Tokens and restores are added requests, so seeds change again |
| Other helpers, fixtures and one mutation patch; the deleted `encrypted-simulation.patch` | The same values. `--encrypted` replaces that experiment |

Afterwards, `--short-elements` got its separate check of the bound. The other weaker checks remain, and that change and the later repairs' scripts are unreviewed.
