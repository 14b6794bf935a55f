# `import` refused the floats that RapidJSON prints

- **Found by** the independent test of the SDKs. [An earlier fix](import-rounds-json-decimal.md) had caused it.
- **Symptom.** `0.30000000000000007` had "more digits than a float", as did 10% of 600,000 generated values.
- **Cause.** RapidJSON 1.1.0 prints any last digit that denotes the float, and the rule allowed an error of one unit.
- **Fix.** A literal of up to 17 digits is also a float if its float has at least as many, when it is rounded to 17. So 999999999999999.01 is still refused, as is a rounded 64-bit integer.
- **Failed attempt.** Requiring all 17 digits of the float still refused 37 of those values, which had 16.
- **Cost.** A decimal of 16 or 17 digits that looks like such a float is rounded without `--schema`.
- **Test.** `number_is_rounded_only_if_its_digits_are_significant`.
