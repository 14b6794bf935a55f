# `import` encoded a nested Parquet map twice

- **Found by** the replay of public bug reports of similar systems.
- **Symptom.** The JSON of a map in a map had a string in place of the inner object, and a list of maps became `[]string`.
- **Cause.** The recursive conversion turned a map into a string at every depth.
- **Fix.** The recursion produces JSON, and only the cell quotes it.
- **Cost.** A list of maps is now one string, as the manual says, so it does not fit an attribute that 0.4.0 created from one.
- **Test.** `test_nested_values_equal_pyarrow`, with 80 random types.
