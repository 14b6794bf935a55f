# `import` rounded a JSON decimal with excess digits

- **Found by** the independent test of clients and connectors.
- **Symptom.** 12345678901234567.01 and 12345678901234568.99 became equal.
- **Cause.** Any literal with a fraction counted as a float, to accept writers that print 17 or more digits. A namespace's inferred `float` also counted as permission to round.
- **Fix.** A literal is a float if the nearest float differs from it by less than one unit of its last digit, which holds for any number of printed digits. Only `--schema` permits rounding.
- **Rejected.** A limit of 17 digits refuses `%.20f`, and still rounds 999999999999999.01.
- **Cost.** A literal of 16 or more digits is parsed and printed once, so the kinds of values are now classified on all cores.
- **Test.** `test_rounding_requires_the_schema_option`, `float_is_accepted_with_any_number_of_digits`.
