# Under `--max-format-version 2`, another server could still acknowledge a write

- **Found by** the author of signed responses, and reproduced by their independent review.
- **Symptom:** a server at a dead member's address answered a forwarded write with 200, and the client got that answer.
- **Cause:** only a member's format version showed that it signs, so a restricted member looked like an older release.
- **Fix:** a node requires a signature from each incarnation that has signed a response, and no longer sends it the secret. A probe precedes every forwarded write.
- **Cost:** one set entry for each such incarnation, until the process exits. Members that run an older release remain unprotected.
- **Test:** `unsigned_response_acknowledges_no_write_under_an_older_format_version`.
