# wrong-15: large numbers were rounded or refused

- **Found by** the independent review of suspected losses, and the test of keyword and filter results.
- **Symptom.** On a `float` attribute, `Eq 2^60 + 7` matched 2^60, and such a value was stored rounded. On an integer attribute, `Lt 1.7e18` was a 400.
- **Cause.** Integers were cast to `f64`. Whole floats from 2^53 went through the check for stored values.
- **Fix.** `round_comparison` converts both kinds of operand to an equivalent comparison. A `float` attribute refuses an integer that it would round.
- **Not chosen.** Refusing every inexact integer: JavaScript writes the float 2^60 as `1152921504606847000`. The shortest decimal form of a float therefore denotes it; a read returns the same decimal.
- **Cost.** Writes that were rounded now get a 400.
- **Tests.** `a_float_attribute_rounds_no_integer`, `an_integer_attribute_is_compared_with_large_floats`.
