# Requests that timed out raised no alert

- **Found by** the independent test of the runbooks.
- **Symptom.** With a slow store and a client timeout of 1 s, 30 of 30 queries failed, and no alert was even pending.
- **Cause.** A request entered the metrics with its response, and a disconnection cancels it before that.
- **Fix.** A canceled request is recorded with the status 499, as in nginx. `ColdtierWritesFailing` counts it as a failure, and `ColdtierQueriesFailing` also fires if 1% of the queries have it.
  That is ten times its limit for refusals, since an editor also cancels queries whose input has changed.
- **Test.** `timed_out_queries_raise_no_alert.py` was broken before the fix.
