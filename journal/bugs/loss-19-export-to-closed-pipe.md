# An export to a closed pipe succeeded

**Found by** the independent test of the operator's tools.

**Symptom.** `export a >(uploader)` exited with 0 after 34 of 20,000 rows.

**Cause.** Every client command ignored `EPIPE`, for the sake of `head`.

**Fix.** `export` and `import` report it. That includes standard output, since `> >(uploader)` hides the reader's status too.

**Test.** `export_to_a_closed_pipe_fails`.
