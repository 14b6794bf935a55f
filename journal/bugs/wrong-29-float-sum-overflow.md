# wrong-29: a float sum was null after an intermediate overflow

- **Found by** the independent review of suspected losses.
- **Symptom.** The sum of 1e308, 1e308, -1e308, -1e308 and 5 was null, or 5 in another row order.
- **Cause.** The partial sum became infinite.
- **Fix.** Values above 2^960 have a second compensated sum, in units of 2^64. Scaling all values would lose the smallest ones. Only a total beyond the range is null.
- **Cost.** One comparison for each value.
- **Test.** `a_float_sum_survives_an_intermediate_overflow`.
