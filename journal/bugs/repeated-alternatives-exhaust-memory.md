# One regular expression exhausted the memory of several nodes

- **Found by** the independent test of variants of the known bugs.
- **Symptom.** 3,000 equal alternatives in eight nested repetitions took over 2.5 GB. As a write condition, such a pattern blocked other tenants' writes for 10 to 20 s.
- **Cause.** The budget measured the automaton, in which equal alternatives are merged. The compiler and the trigram analysis visit them in every repetition.
- **Fix.** The literals, with all repetitions written out, count against the budget before the compilation. The trigram analysis stops after 65,536 steps, which only widens its candidates.
- **Tests.** `repeated_equal_alternatives_count_against_the_size_of_patterns`, `nested_repetitions_collect_a_bounded_number_of_conditions`.
