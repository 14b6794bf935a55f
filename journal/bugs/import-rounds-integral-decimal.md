# `import` rounded an integer in a Parquet decimal with a scale

- **Found by** a lead of the independent test of the fixes to `import`.
- **Symptom.** 9007199254740993.00 was stored as 9007199254740992.
- **Cause.** Its text has a decimal point, so it was parsed as a float.
- **Fix.** It is sent as an integer if a float would round it. Doing so for every zero fraction would make a column of prices an `int`.
- **Test.** `import_does_not_round_a_decimal_whose_fraction_is_zero`.
