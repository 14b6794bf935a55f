# A large JavaScript float blocks the widening of its attribute

- **Found by** the independent test of clients and connectors.
- **Symptom.** After `2 ** 60`, which JavaScript writes as `1152921504606847000`, a write of `0.5` is a 400. The other order succeeds.
- **Cause.** The first value was stored as an exact `int`, which no float equals.
- **Not fixed.** The request does not show whether it meant a float. Accepting the second write would change the integer of another client by 24. Declaring `float` avoids the error.
- **Failed attempt** (known-65). Widening accepted the shortest form of a float, unless the attribute also had a float in all its digits. The guess was that exact integers are seldom all shortest forms.
  The independent test of that fix showed that nanosecond times from a clock of microseconds always are: one later `1.5` changed 968 of 1,000. No rule on the values can tell the two apart, so it was reverted.
- **Tests.** The expected failure `the_shortest_form_of_a_float_does_not_block_widening`, and `widening_rounds_no_time_in_nanoseconds`.
