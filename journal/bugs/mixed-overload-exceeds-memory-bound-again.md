# Mixed overload exceeds the memory bound again

- **Found by** `tests/faults/mixed_overload_exceeds_memory_bound.py`, which had guarded [the budgets](../memory-budgets.md). **Open.**
- **Symptom.** It failed in two consecutive runs of the fault suite, beside other scripts. The first peaked at 813 MiB, with a bound of 768.
- **Outside the suite** it held in seven runs, at 641 to 735 MiB. Four runs of 0.4.0 had 641 to 704 MiB, beside four of those with 641 to 686.
- **Cause.** Unknown, as is whether 0.4.0 fails in the suite. One guess is the blocks that wait for a contended cache disk, which have no budget.
- **Test.** The script is unchanged, but is now an expected failure. Move it back to `FIXED_SCRIPTS` with the fix.
