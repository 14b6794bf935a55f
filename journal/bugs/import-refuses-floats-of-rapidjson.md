# `import` refuses the floats that RapidJSON prints

- **Open. Found by** the independent test of the SDKs. [An earlier fix](import-rounds-json-decimal.md) has caused it.
- **Symptom.** `0.30000000000000007` has "more digits than a float", as do 10% of 600,000 generated values. `--schema` with `float` imports them.
- **Cause.** RapidJSON 1.1.0 prints any last digit that denotes the float, and the rule allows an error of one unit.
- **Failed attempt.** A literal of up to 17 digits also counted as a float if its float, rounded to 17, has at least as many. All 600,000 values were imported.
  But the independent test of that fix showed that 900719925474099.29 and 900719925474099.31 then silently became equal. A refusal loses nothing, so it was reverted.
- **Why it is hard.** One literal does not show whether its last digit is noise or data. Any wider tolerance merges more decimals.
- **Test.** The expected failure `tests/faults/import_refuses_floats_of_rapidjson.py`.
