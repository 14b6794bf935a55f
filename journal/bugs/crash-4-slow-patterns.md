# crash-4: a pattern froze the node

- **Found by** the independent tests of filter results, of overload and of the clients.
- **Symptom.** A few slow `Regex` queries on a small namespace occupied all request threads, long after their clients had left.
- **Causes.** The cost estimate knew neither the size of the automaton nor that of the text. A search of `regex-automata` cannot be interrupted, and can take hours on one value.
  `regex-syntax` folds the case of a class one code point at a time.
- **Fix.**
  - Every pattern that needs an automaton runs on the pool. Any other plan counts the bytes that it reads and verifies, and pauses after an estimated 5 ms to move there.
  - `TextMatcher` steps the lazy DFA itself, or the NFA where that fails, and checks for cancellation. So do write conditions, scores and groups. A token sequence takes linear time.
  - The binder estimates the parsing time from the syntax tree, and refuses a subquery above about a second.
- **Not chosen.** A timer for inline plans would make the simulation nondeterministic, and restarting them on the pool would repeat their reads. Rewriting classes to fold them faster takes too much memory.
- **Cost.** A handoff to the pool for patterns on small namespaces. A dictionary scan keeps one of the library's shortcuts, the search for a required literal. A subquery can have about 80 classes like `(?i)[\s\S]`.
- **Tests.** `a_regex_stops_inside_one_value`, `bounds_the_parsing_time_of_patterns`, `only_short_queries_run_inline`, `a_plan_pauses_once_for_its_work_and_whenever_its_memory_grows`.
