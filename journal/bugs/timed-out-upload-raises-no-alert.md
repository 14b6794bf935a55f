# An upload that its client abandons raises no alert

**Found by** the independent test of [the fix for timed-out requests](timed-out-requests-raise-no-alert.md). Also in 0.4.0. Open; no fix was tried.

**Cause.** The failed read of the body is a 400, which ends the request before the guard that records a 499. The alerts count a 400 as no failure.
A fix must tell a closed connection from malformed framing, which reach the reader as the same error type.

**Test.** `timed_out_uploads_raise_no_alert.py` is the expected failure.
