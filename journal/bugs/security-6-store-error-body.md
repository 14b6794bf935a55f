# The store's error bodies reached tenants

**Found by.** The independent test of suspected losses.

**Symptom.** A 503 had a role, a key id or a session token.

**Cause.** Storage errors quoted the response, and both the API and `/readyz` relay them.

**Fix.** An error has only the status and the code, and the log has the message. The same holds for a failure to get instance credentials.

**Cost.** None.

**Tests.** `error_quotes_only_the_code_of_a_response`.
