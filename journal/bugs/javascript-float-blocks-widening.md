# A large JavaScript float blocks the widening of its attribute

- **Found by** the independent test of clients and connectors.
- **Symptom.** After `2 ** 60`, which JavaScript writes as `1152921504606847000`, a write of `0.5` is a 400. The other order succeeds.
- **Cause.** The first value was stored as an exact `int`, which no float equals.
- **Not fixed.** The request does not show whether it meant a float. Accepting the second write would change the integer of another client by 24. Declaring `float` avoids the error.
- **Test.** The expected failure `the_shortest_form_of_a_float_does_not_block_widening`.
