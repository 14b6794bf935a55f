# A large JavaScript float blocks the widening of its attribute

- **Found by** the independent test of clients and connectors.
- **Symptom.** After `2 ** 60`, which JavaScript writes as `1152921504606847000`, a write of `0.5` is a 400. The other order succeeds.
- **Cause.** The first value was stored as an exact `int`, which no float equals.
- **At first not fixed** (known-65). The request does not show whether it meant a float, and accepting the second write seemed to change the integer of another client by 24.
- **Fix.** That float is returned as the same decimal number, and a filter with that integer still matches it. So the shortest form of a float no longer blocks widening, as in a single write.
  It still does if the attribute also has a float in all its digits, since two integers could then become equal. A filter looks up both forms, and a score rounds the stored integer.
- **Cost.** It needs format version 5, since an earlier node would not find the stored integer by its float.
- **Tests.** `the_shortest_form_of_a_float_does_not_block_widening`, `widening_makes_no_two_integers_equal`.
